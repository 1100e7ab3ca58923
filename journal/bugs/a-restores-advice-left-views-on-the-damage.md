# A restore's advice left views on the damage

**How it showed.** `shoal restore` refused a table that held data, and advised renaming it. Its views followed it, and went on showing the damaged rows.

**Fix.** For a table that has views, it advises copying what is needed and truncating. Where a roll-up forces a renaming, it prints the statements that put the views back.
A restore that has stopped advises truncating too, where it advised dropping, which takes the views.

**Test.** `TestTheAdviceOfARefusedRestoreLeavesViewsOnTheRestoredData` runs the statements of the advice.

**Cost.** None.
