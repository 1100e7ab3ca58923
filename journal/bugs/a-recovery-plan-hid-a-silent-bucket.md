# A recovery's plan hid that the bucket did not answer

**How it showed.** The plan listed no lost object and exited with 0. `--apply` then gave up 200,000 readings whose objects could have been put back.

**Found by** a model that tested the operator's tools.

**Cause.** `MissingFromArchives` dropped the error of a listing, and that of a second read of a damaged object.

**Fix.** The plan carries either in its `Failure`. The command prints what it knows, and exits with 1. `--apply` still goes on past a silent bucket, where it gives up nothing, so that no bucket keeps ranges down.

**Tests.** `TestARestoreOfEveryNodeNamesTheObjectsThatAreGoneBeforeItGivesThemUp`.

**Cost.** None. `--apply` still makes its own survey, so it gives up an object that vanishes after the plan.
