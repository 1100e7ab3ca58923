# Building an index waited through an outage

**How it showed.** Two of three nodes were paused 25 ms after a `CREATE INDEX` on 500 rows was sent. It got `58000` after 31.6 s. With the pause before it, or 10, 40 or 60 ms after it, it failed within 1.8 s.

**Found by** a model that read the callers of `Afresh`.

**Cause.** `commit.Persist` repeated each commit of entries for 30 s, so that a long build outlasts an outage. Then `dropBuilding` had a deadline of its own.

**Fix.** A missing majority ends the build. Elections, overloads and locks still do not, and `58000` takes a second's evidence. A commit that an outage leaves in doubt now remembers why, or its repeat would take another 1.5 s to find out.
The unfinished index is dropped in the background, for up to a minute, so an outage of under that leaves none. It left one after 32 s.

**Test.** `TestAnOutageEndsTheBuildingOfAnIndexInTimeAndLeavesNone`. On three real nodes with 300,000 rows, two were paused 0.3 and 0.6 s into the statement. It was refused 31.6 and 31.2 s later, and now 1.7 and 1.5.

**Cost.** A long build that meets an outage of 2 to 30 s must be run again. If that begins just as the majority returns, the first one's tidying can drop its index, and it gets `40001`.
