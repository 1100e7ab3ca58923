# `good_statuses` did not reach an import, and hid OPC DA's 192

**Found by** a model that tested the fixes of 0.7.0 (N1040, N1041). Both came with the option itself.

**How they showed.** With `good_statuses = '192, Gültig'`, a sensor's 0 after its 192 was saved as good. And `shoal import` saved values with the status `Ungültig` that a post set aside: any in line protocol, and those of a CSV file whose rows all had it.

**Cause.** A listed status returned before it was marked as OPC DA's. The importer built its own small catalog, with no cluster version and no list, which reads as "take any status". Its rule for CSV took one unknown status on all rows for good.

**Fix.** `GoodList.Settles` leaves OPC DA's good codes to the rule, and `GoodList.At` says what holds before finalizing. Posts and imports use both. A file whose only status is unknown is refused unless the table has `'*'`, as upgraded tables do.

**A wrong first try.** Refusing at the first unknown status hid three better messages, such as that the column may be a machine's state. The check now comes after the last row.

**Tests.** `TestAnImportGoesByItsTablesGoodStatuses`, and the step `classic` in `httpapi/statuses_test.go`. One line of `TestStatusesThatDifferAreUnderstoodOrDeclaredOrRefused` demanded that a file of only the status 1 is saved. It now demands a refusal, and the saving once 1 is declared.

**Cost.** One more query at an import's start. Nothing was timed.
