# A read error at a start deleted saved readings

**Found by** a tester, a model that wrote none of the code, while trying to break the fix for [a disk that is away](bad-sector-was-no-damage.md).

**How it showed.** Reads failed for three seconds while nodes loaded `data/recent`. Each node deleted those files for good. On all three voters, every reading was gone, and `shoal recover` found no survivor. The last release does the same.

**Cause.** The start deleted the files that no range refers to even if loading a range had failed. That range then referred to none.

**Fix.** A failed load ends the start before anything is deleted. No other call that deletes runs as an argument beside one that can fail.

**Tests.** `storage` `TestAStartThatCannotReadAFileDeletesNothing` fails each read of a start in turn.

**Cost.** None.
