# A large change of the catalog missed its deadline

**Found by** the project's own tests, as models ran them on a crowded machine.

**How it showed.** On a busy machine, two tests of backups got `40003` from an `ALTER TABLE` with a default of 1.6 to 2.5 MB. A restore makes the same changes, and does not repeat them.

**Cause.** A change had 1.6 s in all, whatever its size. That covered the node's own work of evaluating the default and encoding the catalog, and then copying, logging and decoding megabytes.
A profile showed no single slow step. A repeat of the command also logged all of it again.

**Fix.** A change of 256 KiB or more gets 30 s from when it is encoded, as a large write does, while some replica of the meta range says that it is part of a majority. A repeat of one that has been applied logs only its id.

**What failed.** Repeating the statements in the tests hid the fault, and is undone.

**Test.** `TestALargeChangeOfTheCatalogMayOutlastTheUsualDeadline`.

**A bug of that fix.** If the majority was lost during such a change, the error came after 2.2 s: the replicas took a second to notice, and the client then waited another.
It now asks all replicas at once, and gives up after two probes that one denies and none affirms. Silence still takes five. `meta` `TestALargeChangeLearnsOfALostMajorityInTime` has both.

**Cost.** If one replica is cut off, and all the others stall for 400 ms, such a change gets `40003`.
