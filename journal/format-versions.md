# Format versions

**Problem.** Four changes to formats had been made under version 1: the meta command's `Register` became a list, the
record of missing history gained a time, rollups came to end on the hour, and the router's and replicas' messages gained
fields. A folder from before them, killed and reopened, made all three nodes panic in gob. The fixture test had passed
throughout, since it only read an old store with no gap, and never compared what is written.

| Option | Result |
| --- | --- |
| Read version 1, and upgrade in place | Easy for the command and the record, but not for rollups. Replicas save at different moments, so each would change rules at a different reading. One that then pulled a peer's history would hold overlapping rollups, and count readings twice. Not built |
| Version 2, and refuse version 1 by name | Chosen. Tried by hand: the new program refuses the folder, the old one still opens it afterwards, and its backup restores into a new cluster |

Two tests now fail on such a change: `TestHistoryIsArchivedAsInTheFixture` compares the blocks and rollups that are written
with stored ones, and `TestStoredCommandStillDecodes` reads a stored meta command. Messages between nodes and the record of
missing history have no such fixture.
