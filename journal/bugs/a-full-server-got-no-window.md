# A starved cluster refused for as long as its load lasted

**Found by** the check of 0.6.0's promises, with 18 nodes on two cores. A model that worked on overload got a collapse of that kind with 24 nodes on two cores, and line queries at twice their peak. The first case, `starved-hubs` with seed 29063, passed once after the fix. It had no control, and had failed on cores that others used too.

**How it showed.** No answer came within 2 s for seconds on end, though the servers finished as much as ever. The slow answers had waited a second for cores at their server. The failures had run out of time after 1.8 s.

**Cause.** A quiet node holds reads back only by its window for a server, and seldom got one.

1. A server's reply counts all its time as waited for others, which windows leave out.
2. Every reply had to be late for a second, and a full node answers a few promptly.
3. A cut took 30% for each round trip of 1.5 s, and the window then doubled in each of 30 ms.
4. What one window held back went to the next server, which had to be late for a second of its own.

**Fix.** A window follows a moving average of the wait for cores, which replies already told of. It is cut in one step to what brings that to 125 ms, and grows by an eighth. Once a node has one window, its others need no patience.
A window ends 2 s after the last reply that showed a queue, so that bursts cannot keep it. Reads of work that has begun pass a server's window, as they did a voter's.

| One run each on a busy host, with eight servers on one core: answers a second in time | Of 4,000 | Of 7,000 |
| --- | --- | --- |
| Before | 1,561 | 1,240 |
| The wait for cores counts, and one cut is enough | 1,468 | |
| And its average counts | 3,679, as the host freed up | 1,305 |
| And no second patience, with a target of 125 ms | | 2,715 |
| And slow growth | | 5,356 |

I had expected the first step to be enough. With all nodes on two cores, 549 became 2,020 and 3,425, as the host also got quicker. [On a quiet machine](../excess.md#figures) the cluster is normal 1 s after the load falls, where it took 2 to over 4.

**Cost.** A lasting queue of 250 ms at another node now leads to refusals, where it took 400. The second and third seconds of an overload lose up to two thirds of their answers, while the queue that patience allowed is worked off.

**Tests.** `peers` `TestWindowsKeepTheQueuesOfFullServersShortAndTheServersBusy`, `TestAServerThatWaitsForOthersGetsNoWindow` and `TestBurstsDoNotKeepAWindowOnceItsQueueIsGone`.
