# Building an index waits through an outage

**How it showed.** Two of three nodes were paused 25 ms after a `CREATE INDEX` on 500 rows was sent. It got `58000` after 31.6 s. With the pause before it, or 10, 40 or 60 ms after it, it failed within 1.8 s.

**Found by** a model that read the callers of `Afresh`.

**Cause.** `commit.Persist` repeats each commit of entries for 30 s, so that a long build outlasts an outage. Then `dropBuilding` has a deadline of its own.

**Open,** with no test yet. A refusal within 2 s would end every build at any short outage, and would also need the unfinished index to be dropped in the background.
