# The console made a broken alarm look healthy

Found by a model that tried 0.6.0's console in a browser.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| A user who was limited to plants saw a failing view's old rows, with no sign. Nobody saw it in the red bar | `shoal.refreshed_views` refused such users. It now shows them their granted views, without counts or the error's text. The bar names failing views on both pages | `TestAFailingViewAndANewAlarmAreNotMissedByAUserWhoIsLimitedAndImpatient` |
| A new alarm that sorted after 200 others was absent | The page takes the digests of new rows from the feed, and orders by those first | The same |
| A `statement_timeout` under 5 s gave errors for a quiet view | The page's call waited for 5 s. It now asks twice a second, and never waits | The same |
| A plot, its texts and the device's description outlasted a limit to other plants | An error only set the plot's note. `42501` now empties it | `TestNothingOfADeviceStaysOnceAnotherIsChosenOrItsViewerIsLimited` |
| The heat map's first row was `/`, and led nowhere. A filter carried over. An error touched the sensor's name | The row says what it comes before, and opens the first line that has readings | The same |
| A line crossed empty buckets | With most buckets empty, there was no usual interval. Times on a grid of over a second are now taken for buckets. Whole seconds are not, as raw readings often have those | `TestAChartBreaksAtEachEmptyBucketAndALogScaleStartsAtZero` |
| A log scale had a tick at -1 | uPlot adds it, and it is left out | The same |
| The page's polling was among the slow statements | It is marked by a header. Its cost still shows in `pg_stat_statements` | `TestThePagesOwnQueriesAreNotAmongTheSlowStatements` |
| Posts that waited in a paused node's socket were not | The kernel is asked when the data came, as on the SQL port, if the connection has been quiet for 50 ms. It changes no deadline | `TestARequestsWaitInTheSocketOfAPausedNodeIsKnown` |

`TestWhoeverIsLimitedNeedsAGrantForARefreshedViewAndSeesTheirPlants` pinned the refusal of `shoal.refreshed_views`, and now checks what it hides.

## Queries over HTTP went past the line

Found in a test of overload. Each request ran at once on its own goroutine, so thousands of them shared the cores with the clock and with writes, and none was ever refused.
A request now takes its snapshot, and then runs as a job of the SQL port's line, under the same admission. The snapshot comes first, since a job that waits for the clock leaves the line, and the crowd would form behind it.
`TestQueriesOverHTTPWaitInTheLineOfSQLAndAreRefusedWithIt`.
