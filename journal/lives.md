# Lives: how a node proves that it was not rolled back

## The problem

A machine that is put back to an image looks like one that has rebooted. Release 0.5.0 let a restarted bare majority serve after 10 s, so a rollback beside a silent voter began a second history, and could set the clock back.
The review's rule makes a member *suspect* until its peers have confirmed it, with no timeout. That is affordable only if a restart of the process is no cause for suspicion, and if an operator can see a wait and end it.
This entry is about those parts, and about the clock.

## What counts as proof

| Option | Verdict |
| --- | --- |
| Every start is suspect | Safe, but a killed bare majority would wait for an operator |
| A random number in `/dev/shm`, beside a note of the last sync | Chosen. No image of a disk has it. Asking for it takes 4 to 5 ns, and writing the note 54 to 66 ns a sync (`go test -bench . ./internal/system/life`) |
| The same note as one more anchor, which begins a new epoch when it is ahead | Not taken. A folder that is put at a used path with `--trust-files` would be rebuilt, or stop a majority. A new life costs only a confirmation |
| Keep the life if the log *reaches* the note | My first plan, and too weak. Release 0.5.0 writes no notes, so a rollback while it ran would pass after a second upgrade. The log must end at the note, or one batch on |
| One note for the log and the keeper | Too weak. An idle node's log stands still while its keeper saves twice a second, so the keeper has its own note. That also spared a new format of its record |

**Restored memory.** Three signs end a life: a leap of a peer's timer, a standstill of 10 s that no `SIGCONT` ends, and a new VM generation.
I expected Linux to show the generation id in sysfs. I found no such file, but `/dev/vmclock0` has a counter that can be mapped. It was tested against a file, as no machine here has the device.
Frames now carry the age of the memory, and the bounds on peers' timers lie in it too, so no restart of a process hides a leap.
I first missed that a keeper which holds no replica exchanges no frames at all. Keepers now send each other one a second.

## The clock

A suspect keeper answers no reader and no seal until it and the silent keepers are no majority.

- Marking its reports as unreliable, with the flag for a forgetful keeper, would have made a seal leap 2^38 ticks after any power cut. Not answering a seal needs no new message, and ends just when that flag would.
- A node that is no keeper may have been rolled back to before it was one. I first had it survey the keepers, but after a power cut a thousand nodes would dial the same five. Its first read proves the same, and goes through its relay.

## Saying who waits

| Option | Verdict |
| --- | --- |
| Carry each range's wait in its refusal | Exact, but the clock's refusal usually comes first, and a hub would have to pass both on |
| Each waiting node tells all others | A million messages a round at 1,000 nodes |
| Gossip carries whom each node awaits, and a node adds what its own replicas know | Chosen. It needs no majority, and gives one command for the whole cluster. Any `58000` gets the advice while some wait lasts, even one with another cause |

`shoal vouch` first asks for the lives and then names them, so a request that waited in a paused node clears no later one.

## Demotion

A dead voter is dropped only if its machine has neither taken nor refused a dial for `--dead-after`. It is removed, and not kept as a learner: that change exists in 0.5.0, and after 20 s under load the node would probably need a snapshot anyway. Its segments stay, since a census deletes no copy while a range has under three voters.
`ChooseKeepers` would have gone on from two keepers to one, which nobody could confirm. It now stays at two while a third machine is a member.

## The price

Three real processes on four cores of a machine with a load of about 20, with an almost empty cluster. A "power cut" is `SIGKILL` and the loss of `/dev/shm`, so it drops no unsynced write.
The two programs ran alternately, three times each. Times are in seconds, from the last start until a post is acknowledged.

| Event | `9f7c1dcd` | Now |
| --- | --- | --- |
| All are killed, and two restart | 10.75, 10.71, 10.73 | 1.54, 1.54, 1.57 |
| Power cut, and all return | 2.09, 2.08, 2.10 | 2.07, 2.09, 2.12 |
| Reboots in turn: until `/ready`, of nine | 0.37 to 0.52 | 0.41 to 0.50 |
| The same: the slowest post through another node. None failed | 0.06, 0.09, 0.15 | **0.39**, 0.16, 0.12 |
| Power cut, and two return | 11.12, 11.14, 11.14 | **Never unaided.** 18 queries got `58000` and the command within 0.14 s |
| The same, from running `shoal vouch` | | 0.62, 0.61, 0.61 |
| The same, with `--trust-anchor` | | 2.09, 2.08, 2.09 |

One run with 500,000 readings had a listener with a full queue stand in for a machine that is off. The voter and keeper were demoted after 30 s, of which the listener's one taken dial probably cost 10.
The other two then served 1.6 s after a power cut, and the third was ready and voting 3.6 s after its start. A process that was stopped for 36 s was neither demoted nor suspect.

`shoal torture --scenario reboots` does the reboots in turn, both power cuts and the vouching under load. The return of a demoted node with much data, and the main job's speed, were not measured.
