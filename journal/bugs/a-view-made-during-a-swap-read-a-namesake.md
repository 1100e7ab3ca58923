# A view or roll-up that was made during a swap by `RENAME` read a namesake

**Found by** a model that checked the record against the promises.

**How it showed.** One transaction made a roll-up of `power`, while another renamed that table and made a new one. The roll-up read the new table and froze the old, so 98 of 100 readings left it when they were freed. A view over a swapped view read the new one too.

**Cause.** A commit only checked that each name which a view uses still had the same columns.

**Fix.** It also gives `40001` if what the name stood for now has another name, or if a table has become a view.

**Tests.** `TestAViewThatIsMadeDuringASwapReadsNoNamesake`.

**Cost.** None that was measured.
