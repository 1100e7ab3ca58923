# A refused write made a healthy range unavailable

**Found by** a review of the last release.

**How it showed.** One `INSERT` into a range without a majority and a healthy one got `58000`. Reads and writes of its keys in the healthy range were then refused for the whole outage.

**Cause.** The commit left intents in all its ranges at once, and nobody can pass an intent without the anchor's range. The clean-up went in steps that all ranges took together, and ended for good at the first that failed.

**Fix.** The anchor gets its intent first, so a commit that starts in its outage leaves none elsewhere. A large commit reaches the anchor again before it decides, so an outage that began meanwhile gives a certain refusal.
Each range is cleaned at its own pace, and the clean-up goes on while any makes progress or may only be slow. A reader's tidying no longer displaces the coordinator's.

Since [each range has a record of its own](rows-of-a-commit-in-doubt.md), no intent depends on another range, and those two visits to the anchor are gone again.

**Tests.** `sim` `TestRefusedCommitsHoldUpNoReadOfTheirHealthyRanges` and `TestALargeCommitThatLosesItsAnchorFreesItsOtherRanges`. The simulated store now ends intents in steps, as the real one does.

**Cost.** None that is left.
