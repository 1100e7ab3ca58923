# A node dies under a ulimit with memory to spare

**Found by** a model that ran the earlier cases again on a crowded machine.

**How it showed.** A node with a budget of 1 GiB under `ulimit -d` of 1.43 GiB once died of `out of memory` during large deletions. In three runs that lived, it held at most 1.00 GiB, while the kernel counted 1.37 to 1.41 GiB of data. Under `ulimit -v` of 2.9 GiB, with the default budget, a node died while it held 0.9 GiB.

**Cause.** The stock of huge pages mapped 256 MiB at a time as writable, which counts as data although nothing touches it. And the default budget took all of a limit on address space to be usable, of which Go and the C library reserve 1.8 GiB.

**Fix.** The stock reserves 32 MiB at a time, and makes each page writable as it fills it. The first load now ends with 1.16 GiB counted. The default budget leaves out the addresses that hold no data.

**What lost.** The first guesses were a collector that had no CPU, and Pebble's tables in memory. The process's mappings showed neither.

**Tests.** `TestAnEmptyShelfDoesNotCountAgainstALimitOnData` and `TestReservedAddressesComeOffALimitOnAddressSpace`.

**Cost.** One more system call for each 2 MiB by which the heap grows, off the path of requests. A smaller budget under `ulimit -v`.
