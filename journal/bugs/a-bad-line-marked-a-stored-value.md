# A bad line marked a stored value

**How it showed.** `n=7` was saved. `quality=Bad n=-1` for the same time then got 204, and the join of the manual showed 7 with the status `Bad`.

**Cause.** A bad reading goes straight to the rejected ones, and so meets no stored value. Its status, an ordinary text reading, found its own time vacant.

**Fix.** A post with such lines first looks their times up. Where one has a value and no status, also from an earlier line of the post, the status is rejected as a `conflict`.

**Not changed.** A value that comes after the bad line is saved beside that status, as the manual says. A `quality` field is a sensor of its own. Two posts that overlap can end as if the bad one had come first.

**Test.** `TestAStatusIsNotSavedBesideAnEarlierValue`.

**Cost.** One read for a post that has a bad line with a tag.
