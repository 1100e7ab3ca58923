# What makes closing late on separate machines

## The problem

The worst seconds with no fault had been those in which the hot range closed late, and nobody had traced one. Hosts hold a machine for 25 to 200 ms at a time.

## What the machines' traces show

These are the queries that waited over 40 ms for closing, in runs on 12 and 54 four-core machines and on 90 one-core ones.

| When | They waited, ms | Cause |
| --- | --- | --- |
| A jump, on 54 | 90 to 140 | Not closing. Readers wait at a copy that is still loading, and 1.8 MB took 100 to 210 ms at every depth of the tree |
| A zone's cut, on 12 and 54 | 200 to 450, and alike on all machines | So the range had no leader for that long. I infer that earlier stalls had stretched the leader's time limit, as they do in the simulation |
| The same on 90 | 600 to 1,200, and different on each | The machines were full. The spread fits copies that search for a feeder with doubling pauses |
| Two voters left, and one stands still for 214 ms | 150 | No mark can pass a write without a majority |
| A leader's machine is full | 100 to 550, again and again | It led 173 of its cell's 182 ranges |

The 582 and 1,319 ms of the earlier runs cannot be traced any more.

## What the model shows

`BenchmarkHotRange` has nine read replicas and hops of 1.3 ms. Holds of 25 ms cost readers nothing, since the lead grows past them, and writers pay: a post takes 56 in place of 31 under such a leader.
One voter that is held for up to 200 ms costs nobody anything, since leadership and copies leave it for good. When all are held now and then, a timeline of each late closing showed three waits that nothing needed.

| Wait | Change | By itself, ms |
| --- | --- | --- |
| A leader that has stalled before keeps its ranges for 120 ms to 1 s of silence | A voter with any waiting reader campaigns after 76 ms, if its disk is quick. A range has two such elections a second at most, where it had one in 2 s. A leader answers a waiting voter at least every 32 ms | The leader dies after all three have straggled: 145 to 273, then 65 to 98 |
| A late copy asks a voter that has nothing newer either. Its next question comes 40, 80, 160 or 320 ms later | The voter remembers, and tells it to ask again as soon as it can help | After an outage of 220 ms, copies were 123 to 133 behind the voters, then 3 to 5 |
| A copy gives a silent feeder 50 ms from when its readers begin to wait | The silence that the lead has hidden counts too | At a second hold: 31 to 62, then 26 to 35 |

Over ten seeds of 15 s, with each held voter standing still for 25 to 200 ms:

| Held | Reads over 40 ms, %: before; the copies' two changes; all three | Reads' p99 |
| --- | --- | --- |
| Each voter, about every 4 s | 1.00; 0.91; 0.75 | 40; 37; 32 |
| Each voter, about every second | 3.72; 3.28; 2.45 | 89; 87; 69 |
| Two voters, a quarter of the time each | 0.85; 0.75; 0.88 | 35; 31; 36 |

## What failed, or was not built

| Idea | Verdict |
| --- | --- |
| The earlier search, without the voter's reminder | Worse: the p99.9 went from 142 to 260, since the pauses had doubled further by the time that anybody could help |
| The voter feeds a late copy as soon as it can, if that was a deposed leader's | It left the copies of a held follower waiting. Feeding all would move half the copies after each stall of the leader |
| Nodes report how often they stand still, and leadership leaves the worst | The balancer does that already, by stolen time. It does not while a voter is down, but then the range waits for both that are left, whoever leads |
| A longer lead while a range has no spare voter | The margin grows by itself, up to `shoal.lead`. Covering 200 ms would cost each write as much |

## What stands in the way

- **Two voters that are held at once,** or one while another is down. The first write in flight stops closing at its stamp, and only a majority can pass it: one voter cannot tell a stall from a cut behind which the others go on. `TestReadersOutlastAStallOfOneVoterWhileAnotherIsDown` is expected to fail. With both followers held a quarter of the time, the reads' p99 is 37.
- **An election takes 20 ms** after its 76, so a leader's long hold costs readers about 50 beyond a lead of 50.
- **A post's commit is mostly its wait for the beat,** which is 16 or 32 ms once the margin is long. That is the price of fewer packets, and was left.
