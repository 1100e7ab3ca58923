# An import refused rows whose parents came later, and left a deadline in a pooler

**Found by** a model that tested 0.6.0 (P810, O816).

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| P810 | Of 12,000 assets whose cabinets came last, 1,011 were saved and 20 sound rows were blamed | Each statement of 5,000 rows checks the table's references to itself | The rows of all files are sent with parents first, and a cycle in one statement |
| O816 | Other clients of a pooler got `53000` after an import | The fence set a deadline for the session | `shoal.set_deadline(stamp, true)` holds for one transaction, and goes in the message of its statement. `RESET ALL` clears a session's |

One transaction for the whole file would need no order. But it has a limit of size, and one bad row would cost all, or a further try of all for each.
Rows keep their order unless a parent comes later, so a `serial` counts as before in every file that loaded before.

[Clearing the deadline after each batch](a-statement-ran-after-its-client-had-left.md) had already made the case right. But a pooler with several sessions can give the setting, the statement and the clearing to three of them. That way remains only for nodes of 0.6.0.

**Tests.** `TestRowsThatReferToLaterOnesOfTheirTableAreSaved`, `TestAFenceSetsItsDeadlineOnlyWithItsStatement`, and further steps in the node's test of deadlines.
