# An import guessed for the whole file what its start had not settled

**How it showed.** After a MiB of zeros, `12,345` was saved as 12345. A tag whose only early cell was `I/O Timeout` had all its numbers saved as text.

**Found by** a review of the last release.

**Cause.** No evidence in the sample counted as evidence for the default, and no later row could overturn a guess.

**Fix.** Each block reports what its rows showed, and that is checked before anything is sent. A doubt anywhere gives up all that is held of the file:
the decimal mark, the order of dates, a skipped hour, a sensor of words with a number, a second device in an unused column. Tables of rows are read twice.

**Test.** `TestGuessesAreCheckedAgainstTheWholeFile`, `TestADoubtfulFileCostsOnlyItself`.

**On the way.** Calling only the later cell malformed is not enough, since it shows that earlier ones were misread.

**Cost.** One stray cell can refuse a file until a flag is given, and `--mixed-sensors` is new. A file of rows is copied to the temporary folder.
