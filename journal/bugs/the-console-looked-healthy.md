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

Posts also waited behind those queries at the turnstile of the HTTP port, which queries now leave out. One node on one core of a shared machine, with clients that ask again at once, and one writer:

| Clients | Build | Answers a second | Writes' p50 and p99 |
| --- | --- | --- | --- |
| 64 | Before | 9,112 and 8,758 | 14 to 17 ms, 49 to 55 ms |
| 64 | In line | 7,762 and 7,575 | 15 to 18 ms, 50 to 53 ms |
| 8,000 | Before | 1,215 and 479 | 0.8 to 1.3 s, 1.6 to 2.0 s, and one was refused |
| 8,000 | In line, and at the turnstile | 5,571, 5,381 and 3,331 | 0.25 to 0.28 s, 0.37 to 0.52 s |
| 8,000 | In line only, which was chosen | 2,136 and 2,425 | 0.05 s, 0.14 to 0.16 s |

On two cores, 64 clients got 13,059 answers a second in line, and 10,080 before. Without the turnstile, refusals come quicker, and such clients then spend more of the core on them. Writes were put first.

At 8,000 clients a query waits for over a second, from which the line refuses it as hopeless. With fewer, the node now keeps its peak. These are two runs each, in turn, while another cluster idled on the same cores:

| Clients | Answers a second, before and after | Writes' p99, before and after |
| --- | --- | --- |
| 64 | 3,372 and 3,946; 6,051 and 6,527 | 94 and 119 ms; 56 and 52 ms |
| 2,000 | 4,254 and 4,716; 7,852 and 7,845 | 317 and 422 ms; 66 and 66 ms |
| 4,000 | 3,397 and 2,895, with refusals; 8,034 and 8,379, with none | 471 and 794 ms; 70 and 80 ms |
