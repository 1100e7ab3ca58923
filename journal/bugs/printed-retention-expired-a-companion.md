# The retention that a restore printed expired a companion

**How it showed.** `readings` kept 30 days and `text_readings` everything. The restore withheld the 30 days, and the statement that it printed hid the old texts.

**Found by** a review of the last release.

**Cause.** An owner's statement sets its companions too, so theirs must follow it. The restore ran theirs at once and printed only the owner's.
It also judged a companion's data by the owner's period.

**Fix.** Each member is judged by the period that it ends up with. A family's statements are run, or printed, together as one transaction.

**Test.** `TestACompanionIsJudgedByItsOwnRetention`, `TestWithheldRetentionsGiveEachCompanionItsOwn`.

**On the way.** Companions are told by their kind and not by their name, since a table of its own may be called `text_power`.

**Cost.** One member with old data withholds the retentions of its whole family.
