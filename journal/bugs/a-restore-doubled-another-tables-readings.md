# A restore doubled another table's readings

**How it showed.** During a restore of `readings`, a post with no timestamps for `power` and a mistyped table got 503 five times, and `power` got its reading five times.

**Found by** a model that tested the operator's tools.

**Cause.** Strays are kept after the post's other lines are saved, and their keeper was closed.

**Fix.** A closed table keeps none, so the next one does.

**Test.** `TestATableThatIsBeingRestoredKeepsNoStrays`.

**Cost.** None.
