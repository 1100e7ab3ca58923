# One deadline for a request

## The problem

`58000` is promised within 2 s. Each new trouble had some patience of its own, from a table by the request's
age, so one fault after another could put the refusal off to about 3 s. The simulation showed it in 13 seeds
of 10,000, and had been changed to count these instead of failing. Thirty minutes of `shoal torture` failed on it.

No rule can keep the promise for every request. A scan that is healthy for five seconds and then meets an outage
cannot be refused at two. The question was which requests to exempt, such that no chain of faults makes a request
one of them.

## Options

| Option | Verdict |
| --- | --- |
| Give a late refusal another code | The check would pass, and the client would wait as long as before |
| A budget of 1.5 s of waiting, summed over the steps | The healthy time between faults comes on top, so the age has no bound |
| End every request at 1.85 s unless a scan is running at that moment | Ends a paged scan between pages, a statement of many quick steps, and any statement on a node that was paused |
| Exempt requests by age, as before | Faults cause age |
| End at 1.85 s whatever the cluster has kept waiting for 400 ms, unless its scans have worked for 200 ms | Chosen (cfa03bc). Faults can only add to the waiting, never to the work |

Only the last was built. Work is credited where it is done, by the scan's pacer, and a probe's answer carries
it back. Time in a relay or in a parked request is not work, or a stuck range would have made its readers long.

The price: a request that lost 1.3 s to an outage and is healthy again at 1.85 s now gets `53000`, where it might
have finished.

## What the restored check found

| Seeds | Cause | Fix |
| --- | --- | --- |
| 10 of 30,000, at up to 3.0 s | I had trusted the clock's own 1.5 s, and set no timer for a young request. That time starts again whenever an older round is served | Every wait for the clock is bounded by the request |
| 1 of those 30,000 | A range's refusal at 2.2 s. It did not come back after the first fix, and was not traced | |

The next 24,000 seeds passed. A scripted long scan then showed an older fault: trouble from before the scan still
counted when its node stalled later, so a second outage of 600 ms ended it at once.

`shoal torture` found the step that the simulation lacks. `CREATE TABLE` waited for the meta range and then for the
clock, each with its own patience, and was refused after 2.2 s (e9c90e1).

The same run had a damaged replica's `XX000` reach clients. A lasting refusal counted for the whole read as soon as
any key had nobody left to ask, even if the others were suspects for a moment. It now counts only for its own key,
and an internal error only when two replicas give it.

Bulk loads got `58000` with no fault at all. A slow leader held a command for over 1.5 s, which is allowed, and then handed
over. Its refusal made all that time count as trouble, so nobody asked its successor. A large commit's last step also had only a
small write's patience. With both fixed, loading 4 million rows into six starved nodes got one such error, where another machine
had seen about 50. That one was not traced.

## One rule for late refusals

Six known issues said that a refusal can come after 2 s, and one rule was sought to end them all. [That of bulk loads](bugs/a-bulk-load-waited-for-a-leader-with-no-majority.md) was a bug.
Three rules were built for the other five, and run against their tests and those of healthy requests:

| Rule | Late refusals | What it broke |
| --- | --- | --- |
| End every small request at 1.85 s | The contended write ends at 1.86 s instead of 2.99, the distant `TRUNCATE` at 1.88 instead of 2.67, and the query of serials in time. The script's test works its figure out itself, and did not change. The starved cluster took 2.88 s | With no fault at all, it refused a distant `TRUNCATE`, a write behind rivals, a long script, a load of serials and a message with reorder windows |
| The same at 1.15 s, to leave room for one pause of the node | The starved cluster still took 2.28 s | The same, as far as the simulation has them |
| Count no step that succeeds within 400 ms, so that only a stall ends a request | None came sooner, and the starved cluster took 4.4 s | One statement with a few draws was no longer refused in time |

None was kept. Four of the five are one fact. Their tests start the outage when the request is 1.8 s old or more, and up to then it is the same run as one with no outage, which other tests require to succeed.
A node cannot refuse the one and serve the other. So such a request ends 0.4 s after it meets an outage, and a rule can only choose which requests may grow that old.
The fifth has no rule either, since a node that does not run cannot reply.

Refusing a message at once for an outage that a later statement will meet was not built. That statement's ranges can depend on the results of the earlier ones, which may commit by themselves and have a right to their healthy ranges.
Refusing from the memory of an outage would gain at most 0.4 s, and [would refuse a range that has just come back](bugs/backlogs-were-refused-late.md).

A statement that locks a table is one of many steps, as a `TRUNCATE` is. By reading, that is why one got `53000` after 2.5 s while every disk kept stalling. It was not reproduced.

### Two more rules

| Rule | What it mended | What it broke |
| --- | --- | --- |
| An old request may wait 150 ms in place of 400, so that one which meets an outage at 1.85 s ends by 2 s | The tests of the long script and of the distant `TRUNCATE`. The query of serials took 2.05 s, and the contended write 2.74 s | With no fault, it refused a `TRUNCATE` over links of 30 ms, a script of 30 statements of 180 ms, and a load of serials beside five others |
| Every message is a script, whose statements each have their own waits | The test of different serial `INSERT`s | A short message's waits no longer add up, so it loses its 2 s |

Neither was kept. The rows of [two outages](bugs/a-recovered-range-put-off-anothers-refusal.md) and of [slow syncs](bugs/a-saved-write-waited-a-second-too-long-for-the-clock.md) were bugs: those requests met their trouble early, and did not count it.

### From the last progress

"Refuse within 2 s of the last progress, or of learning that the majority is gone" was weighed for 0.7.0, and not built. It is the third rule of the first table with a longer allowance, so it too would let the short message run on, and take the 2 s from every request of more than one step.
It makes no refusal sooner. It would end the list of late ones only by no longer promising them, and its second half promises nothing, since a node can learn at any time.

The rows that are left are all one fact, and one sentence covers them: a request that is still healthy at 1.45 s is refused after it meets the outage, and not within 2 s of its arrival. The short message is its other side.
A commit that waits its turn beside queries is one more such request, which `TestACommitThatWaitsItsTurnIsRefusedWithinTwoSecondsOfItsArrival` shows. Only [the building of an index](bugs/building-an-index-waits-through-an-outage.md) waited on after it knew, and that was a bug.

## The rules in detail, as of 0.6.0

### Errors

A range that has failed a read is asked again in a call of its own, so that no scan of another delays its reply. So is one for each other set of missing voters, and a replica that has waited 200 ms in vain for a range says so before it scans others. A read in key order waits for a range only once it has reached it.
