# An index that was left in doubt was refused late

**Found by** a model that checked clients' records after the fixes (N1100).

**How it showed.** With a paused majority, 9 of 66 `CREATE INDEX` statements were refused after 3.1 to 4.7 s, with `40003` or `40001`.

**Cause.** A failed statement waits for the dropping of its unfinished index, but only briefly if an outage is behind its error. Three errors of steps that are left in doubt name no cause, so it met the outage a second time.

**Fix.** It waits only briefly after any `40003` or `40001`. With that, the tester saw 0 of 56 late, and I saw 0 of 14.

**Cost.** After such an error the unfinished index can be there for a moment longer.

**Test.** `TestAnIndexThatIsLeftInDoubtDoesNotWaitForItsDropping`, which takes 3.1 s of its fake clock without the fix. My first two tests missed: one failed a commit of entries, which is repeated, and one the first edit, before there is an index.
