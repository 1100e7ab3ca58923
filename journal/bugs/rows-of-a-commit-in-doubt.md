# Rows of a commit in doubt wait for its anchor's range

**Found by** the review before this round.

**How it shows.** A commit across ranges is being decided as its anchor's range loses its majority, and its client gets `40003`. Until that range is back, queries and writes that meet its rows in healthy ranges get `58000`.

**Why refusing is right.** The `Decide` may be on two of the anchor's three disks, or on one. In the first case it will stand, and a reader may already have been shown it. In the second a new leader may drop it.
The healthy ranges and the coordinator have seen exactly the same messages in both cases, so neither the old row nor the new one is safe to show.

**Other designs.** Keeping the record elsewhere only moves the range whose loss blocks. Counting a commit as made once all its intents are laid needs every one of its ranges to recover a dead coordinator's commit, which is worse.
Recording the outcome in a majority of the commit's ranges does not help with two. Any atomic commit has some group whose loss leaves the others in doubt.

**What was narrowed.** The window used to run from a commit's first intent, and took in commits that began during the outage. Now it is the anchor's last round of the log before `Decide`, and `Decide` itself,
or a coordinator that dies together with the anchor's range. Intents of a refused commit are [cleared](refused-write-held-a-healthy-range.md). Readings, and rows of other devices, are not held up.

**Test.** `sim` `TestRowsOfACommitInDoubtAreRefusedOnlyUntilItsAnchorIsBack` pins the refusal, its reach and its end.
`TestRowsOfACommitInDoubtCanBeReadInARangeThatHasItsMajority` asks for an answer, and is expected to fail.
