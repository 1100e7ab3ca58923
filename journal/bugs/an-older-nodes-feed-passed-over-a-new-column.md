# A feed on a node of 0.6.0 passed over the values of a new column

**Found by** a model that read the change which writes receipts before finalizing, and ran it beside 0.6.0.

**How it showed.** Two nodes ran 0.6.0, and one the new program. `BEGIN; ADD COLUMN; UPDATE; COMMIT` went through the new one, and eight readers polled the table's feed through an old one.
Of 160 readers 43 were never told of the update, and 62 in a second run, with no error. None missed it with the roles the other way round, or with the commit on an old node too.

**Cause.** 0.7.0 keeps a new column hidden until the commit's last step, and its readers find the receipt and wait for that. 0.6.0 looks for no receipt.
It read the update with the column still hidden, took it for one that changes nothing, and moved the position past it. The earlier guard against this ran only on new nodes.

**Fix.** While a member last ran 0.6.0, a table with a feed gets its new columns shown a step before its rows, as that release does. A name that another column has yet to give up is numbered meanwhile.

**Test.** `TestAFeedsNewColumnIsStoredBeforeItsValuesWhileAnOlderNodeMayReadIt`. The run beside 0.6.0 then missed none, twice.

**Cost.** Such a table has 0.6.0's fault for that time: the column shows before its values, and stays if the commit fails. A following backup needs no such step, as it copies a table again whose columns have changed.
A node that goes back to 0.6.0 in the middle of a commit is not covered.

**A wrong guess.** The first suspect was the opposite pair, an old node's commit with no receipt and a new reader. That is safe, because 0.6.0 hides no column.

**Not chosen.** Showing the columns of all tables until finalizing would bring the half-done migration back for clusters that have no old node.
