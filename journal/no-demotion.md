# A silent voter stays until it is replaced

**Problem.** Release 0.6.0 dropped a voter whose machine had been silent for 20 s, so that the other two could reboot without waiting for it. A model that tested 0.6.0 found that this cost more than it saved.
Nearly every reboot of a server takes that long. The range then had two voters, which survive no loss, and the returning node deleted its replicas and copied them again.

| Option | Verdict |
| --- | --- |
| Let the dropped voter stand in, and also let the two others reboot | Impossible. The quorums {A, B}, both suspect, and {A, C} share only A. If A is rolled back, B goes on without what A and C committed |
| Demote after an hour, and keep the replica as a learner | Not built. It spares short absences, but each bug below returns for a machine that is being repaired. A learner that is down also holds up the balancer's other steps |
| **Never drop a voter that may return** | Chosen. The one wait that it brings ends with a command that loses nothing. Those that demotion brought needed `shoal recover`, or had no remedy |

## Measured

Three real processes on four cores of a shared machine, with nftables for silence. The figures of 0.6.0 are the testers', and the others are single runs.

| Event | 0.6.0 | Now |
| --- | --- | --- |
| A cut of 90 s, and another node dies as it ends | Refused for the 60 s that it was watched | Serves |
| A cut of 30 s, and another's folder is put back | Refused until `shoal recover` | Serves |
| A long reboot with disks 80% full | Two voters for good | Three voters |
| A long reboot with 800 ranges | 417 and 496 still short after 120 s | None is ever short, and the node is ready after 1 s |
| Long reboots in turn by `/ready`, with disks 65% full | Stops | Serves |
| A reboot after `shoal recover --lost` | Waits for the removed node | Serves |
| **A reboot while the third machine is away for long** | Serves once it is back | **Waits for the third, or for `shoal vouch`** |

The last row is the price. It arises only where no other machine can take the replicas. `--trust-anchor` avoids it, and so does removing a machine that will not return.

## What 0.6.0 left

A range with two voters gets its third by the usual repair, which had three faults of its own.

- A node took one repair at a time, and the declined ranges waited for up to a minute. Tiny ranges now count a sixteenth each, and a repair that ends wakes the next. 802 ranges that 0.6.0 had left short were whole 9 s after the node's return.
- A replica was offered four fifths of the room. A range with under three voters that fits nowhere now gets all of it, and is given up if the disk fills.
- The returning node took a range for too large while its old copy still used the room, and was ready. It now waits for every short range whose keys it held.

Nothing new went into the simulation, whose balancer is random and never had the rule. `shoal torture` has `longcut` in place of `demotion`.
