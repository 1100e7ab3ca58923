# A lost history with its own majority went on

**Found by** a model that fixed the handling of two histories.

**How it showed.** On six real nodes, one history moved a range to nodes 1, 2 and 6, and the other, after a rollback, to 3, 4 and 5. When all ran again, three counted 10 readings and three 20, with no problem shown for that range.

**Cause.** Histories were compared only between members, or when a replica had no leader.

**Fix.** A leader looks its range up in the directory at its first sweep, and then each minute. If that puts its keys on other nodes, it probes them, and tells them of its own leaps. So the two meet whichever the directory has kept.
The lost leader stops, and then each that follows it.

**Test.** `TestALostHistoryThatHasItsOwnMajorityStops`.

**Cost.** One small request a minute for each range. Until it has looked, the lost history still answers, which lasted about 5 s on real nodes. What it takes meanwhile stays in its stopped replicas.
Looking before serving would stop every range that elects a leader while the directory is out of reach.
