# A contended write was left in doubt with no outage

**Found by** a model that checked records of requests, and wrote none of the code.

**How it showed.** Twelve clients updated the same rows in two ranges, on disks whose syncs took 60 ms. Of 16 updates that were applied, 9 got `40003`, after up to 4.25 s.

**Cause.** The waits of all the attempts that lost added up to the request's 400 ms. The attempt that won, after 1.85 s, was then cut off in its last steps.

**Fix.** Meeting a rival excuses the steps so far that ended within 400 ms. If the request is over 1.45 s old by then, its later ones are excused too. A longer wait still counts, so a chain of outages gains nothing.
The same load then had 38 updates saved and none in doubt (one run of each).

**Test.** `TestAWriteThatRivalsHavePutOffHasTimeForItsSteps`, in the simulation.

**Cost.** Such a write that meets an outage is refused 0.4 s after it, and no longer sooner. One whose last attempt starts before 1.45 s keeps its deadline: with syncs of 120 ms, 2 of 16 got `40003` in time.
