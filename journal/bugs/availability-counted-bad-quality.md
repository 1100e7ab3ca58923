# The cookbook's availability counted bad quality as running

**How it showed.** A shift with 49 minutes of bad quality had 100%.

**Found by** a model that followed the manual.

**Cause.** The example held each state until the next good reading.

**Fix.** A bad reading ends a state. Its time counts neither way, and the result has its share as `unknown`.

**Tests.** `TestCookbookIsRightForSignalsThatReportOnChange`.

**What failed.** Nothing else was tried.
