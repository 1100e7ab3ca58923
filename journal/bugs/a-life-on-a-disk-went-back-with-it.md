# A life in a `/dev/shm` on disk went back with the disk

**Found by** a tester who followed deploy.md's advice to let a container's `/dev/shm` outlast restarts, and did that with a volume. It was never released.

**How it showed.** On real processes, A and B saved a row while C was down. B's machine was put back to an image, its volumes included, and A was down. B and C counted no row.

**Cause.** The rule trusts a node that finds its life, because no image of a disk has it. Nothing checked that `/dev/shm` is memory. The marks of 0.5.0 made the same assumption.

**Fix.** `shm.Open` refuses a root that is no tmpfs. The node then warns, and each of its restarts counts as a reboot. The manual says how to keep a container's memory.

**Tests.** `shm`: `TestAFolderOnADiskIsNoSharedMemory`.

**Cost.** None on a tmpfs.
