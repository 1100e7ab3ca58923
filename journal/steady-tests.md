# Tests that pass on a busy machine

**The problem.** The full run failed twice in a row, each time in another test, and nobody could repeat either failure. So we caused the suspected conditions on purpose.

## What was found

| Cause | How it was shown | Remedy |
| --- | --- | --- |
| A child holds its parent's listeners between fork and exec | Listening again at once, beside four loops that start programs, failed in five runs of five, within 10 ms. With a wait for the port to refuse, none of five failed | Fixed ports on a claimed loopback address, and that wait before a restart. Locks of files are released before they are closed |
| The run starved itself | `go test ./...` on 32 cores, beside other work, reached a load of 200, and two scenarios of `shoal torture` failed. All sixteen passed on five shared cores when four ran at a time | `.ci/test-all` gives each package four cores. Beside similar work the load peaked at 133, and everything passed |
| The disk stalls | A probe synced 100 bytes five times a second. In an hour it saw syncs of 1.3, 1.7, 1.4, 4.4, 2.8 and 1.3 s, while builds and other clusters shared the disk | In CI, real node processes keep their files in `/dev/shm`. Those tests only kill processes, so they never saw what a sync does |
| A wait ran out while its own process stood still | Stopping the tests' processes for 1 to 3 s, every 5 s or so | Waits for the clock, the meta range, a proposal, a login and an audit record leave out a pause of up to 5 s |
| A recovery took a node that had just started for one that is down | Its test failed in one run of six on crowded cores, and in none of ten with the remedy | The survey tries again after the transport's pause between dials |
| The harness repeated a post of readings that had expired meanwhile | The starved run | Each attempt makes new ones |
| The differential test overloads a slow machine | One of 17,314 queries got `53000`, with about a third of the CPU that it asks for | Such a query is asked once more, alone |

The pauses also found [a node that was ready too soon](bugs/a-demoted-node-was-ready-during-an-election.md).

## Pauses

A script stopped a test binary and its children with `SIGSTOP`, and continued them. A node tells that from a frozen machine by the `SIGCONT`, so the last row used a build that ignores the signal.
The rows have different pauses and packages, so they do not measure each remedy's gain.

| Build | Pauses | Tests that failed |
| --- | --- | --- |
| At first | 113, of 0.3 to 3 s | 2, both a definition with `40003` |
| With the clock's and the meta range's waits | 502, of 1 to 3 s | 6: three proposals, an audit record, and two faults of tests |
| With all remedies, as a frozen machine | 324, of 1 to 3 s | 5: the early readiness, two writes, and two tests that need 15 or 30 s without an election |

**What remains.** A frozen machine makes every range elect, which takes about half a second. A write that was already 1.4 s old then gets `40003` within its 2 s, as promised, and a test that expects success fails.
A probe saw no freeze of over 0.2 s in those hours, so this was left.

## Not chosen

- **Repeating failed tests** hides the faults of the product that these runs found.
- **Taking pauses out of a request's age** would cover what remains. But the age also says whether a snapshot is still fresh enough, and when a refusal is late.
- **A runtime whose clock skips pauses** would test another program than the one that is shipped.

**Wrong guesses.** The busy port looked like another process's, and it was the test's own probe. Freezes looked like the main cause, and starvation and the disk were far more common.

## A third failure, and a search by repeats

The full run then failed in yet another test, after passing three times here. That test gave a restore one second, and asked the context whether it had passed. But a dial ends at a deadline by itself, a moment before the context says so, and the fourth retry fell on that moment. It failed in 6 of 160 runs, and in none of 160 with a cancellation.

So whole runs cannot find a test that fails once in 25. We repeated single tests about 100,000 times on crowded cores, and read all that use a real clock. Three tools made rare timings common:
*stops* of the whole process for up to 4 s, *holds* of one thread for up to 500 ms, as a stolen core gives, and *naps* of the test for up to 2 s after a start, a wait or a crash.

| Cause | Shown by | Failures before; after | Remedy |
| --- | --- | --- | --- |
| **The product:** a demoted node was ready within the joint configuration of its promotion, which still needs both earlier voters | Holds | 1 of 99; 0 of 53 | It stays unready until it is a full voter |
| **The product:** a recovery returned before the clock had passed its deletions, so the next query showed each sensor's last given-up reading | Naps | 5 of 5; 0 of 8 | Each command waits for the clock. Only that nap provokes it, so no test guards it deterministically |
| **The product:** a command's 3 s to log in included its own pause | Stops | 5 of 6; none | The pause is left out. It has no test of its own |
| A statement behind a lock or a sequence gives up by the real clock | Stops | 13 of 41; 0 of about 290 | `synctest` |
| A following `COPY` ended during a stop, and its test waited for ever | Stops | Once; none | `synctest` |
| A helper repeated a merge whose outcome was unknown, and was refused for ever | Stops | 1 of 8; 0 of about 60 | An invalid repeat then counts as made |
| The census had cached all of a small object, so a read of a spoiled bucket was answered | Crowding | Once; none | The caches are emptied |
| Tests of servers raced the first table of roles | Crowding, naps | Twice; none | They wait for it |
| A gateway said `53000` before it heard that a read waits for the bucket | Holds | Twice; none | It is asked again if the process stalled |
| A test crashed the next node before the rebooted one was ready | Naps | Once; 0 of 18 | It waits for readiness |
| Under the race detector, some statements come within a factor of two of their deadline | Crowding | Four tests; none | Clusters take turns, safe statements are sent again, and each package has four cores |
| An ending process gives up its locks before its listeners | A probe | A port was held after 3 of 150 kills; none | The test waits for the ports too |
| `SIGSTOP` is asynchronous. Refused lines, audit records and events are written in the background. One test's data followed the time of day | Reading | Never seen | Waits, and a fixed present |

[Which of these tests became weaker](changed-tests.md) is recorded. The simulation is deterministic: all 3,000 seeds gave equal fingerprints in two processes.

**What remains.** The heaviest tests of real clusters ran only 1 to 15 times, which cannot rule out a rate of a few percent. A freeze of about 1.5 s still fails a test that sends a statement once, and two tests of Sparkplug need no stall of 1 s between two sends.
Under the race detector, on cores crowded three to five times, `TestCrowdJoinsThroughOneNodeAtTheFirstTry` and `TestReloadsGetPastBusyWritersAndLoseNoLaterRow` each failed once, and are unchanged. One wait for an archive never ended, and is unexplained.

**Wrong guesses.** Three failures of the S3 server came from network namespaces that shared `/tmp`, where it names sockets by port. Two varying tests of replicas looked like the order of a map in the product, and it was the test's.
