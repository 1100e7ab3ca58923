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
