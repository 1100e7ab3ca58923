# Offering large commands

## The problem

A write sent its whole command to each member of a range in turn, and again if it seemed lost. [A first load on 489 machines](figures-on-machines-0.6.0.md) so filled its three voters that it stood still.
Large writes [took turns within a node](where-the-time-goes.md#the-first-load), which did nothing when each came through another. That page rejected asking first, wrongly: an offer can ask for room as well as for the leader.

## What each step gave

These are single runs of 24 s on 45 nodes with ports of 64 Mbit/s, with 200 posts of 20,000 readings at once. The nodes shared six cores of a busy machine, so the number saved follows the host. None after the first was told of a missing majority.

| | Saved | Refused |
| --- | --- | --- |
| 0.6.0, on another day | 11, 8 | Hundreds, for want of a majority |
| A trial on that day: six commands at a time, whose offers are not probed | 1,564, 1,695 | |
| Windows of bytes, every command of 16 KiB, also on the way to servers | 641, 373, 999 | 321, 281, 238 |
| A write that a leader has held follows the next without the retry budget, and offers to a node that it has not lately heard | 741 | 27 |
| A call that stalled by a false alarm resumes, and is not sent again | 897 | 51 |

The refusals were a surprise. Each move of a range hands its offers back, a flood has used up the budget, and the server then took its own silence for being cut off. The last row's gain is within the noise. Its cause showed in the refused writes' calls.

On 270 one-core machines with four nodes each, a first load with 1,024 posts at once then took 9 s.

## Choices

| Question | Choice |
| --- | --- |
| How long a leader keeps an offer | Until its write's limit. The trial sent it back after 2 s, which cost it its place and two packets |
| Probes | The trial made none, so by reasoning a lost majority would be found after 3 s. Twice a second from each node to each voter still refuses within 2 s |
| One window or three | What is on its way bounds the port. What is unanswered bounds the log's queue, for each range so that one which waits for a seal stops no other |
| A sender that pauses | Its invitations stop counting after 250 ms, and it gets no more until they lapse |
| A range with no leader | A member keeps the offer for 500 ms. Refusing at once would bury it by the number of messages in place of their bytes |
| The round trip | Always offering made a simulated large commit 40 ms later, on a slow network. So an answer gives credit for as much again, and a small cluster's nodes have some at rest |

## What it costs on a fast network

`CORES=4 scripts/bench-backlog` ran on six nodes of a quiet 32-core EPYC, three times each in turn, with one build and a switch. The loads took 2 s, so splits make them vary. These are millions of readings a second.

| Senders, and readings in a post | No offers | Offers, with 1 MiB for a range |
| --- | --- | --- |
| 1, 20,000 | 1.72, 1.95, 1.94 | 1.87, 1.75, 1.82 |
| 8, 4,000 | 4.44, 4.49, 4.71 | 4.41, 4.17, 4.58 |
| 32, 20,000 | 13.4, 14.3, 12.8 | 17.1, 14.5, 18.4 |
| 256, 20,000 | 13.5, 19.3, 16.1 | **12.7, 12.2, 13.5** |

A node's logs take 1 MiB at once, so that window left none waiting to follow. I took that for the last row's cause, and a range now has 1 MiB for each of up to four cores.
On another machine that load then had 11.3, 13.0 and 14.2, against 8.5, 13.5 and 13.5 with no offers. Each is the median of three loads. The narrower window was not run there, so the cause is likely and not shown.

## What is left

With 200 posts at once, the 45 nodes still refused 7 to 13% of them as overloaded or slow, in three runs. Where that was traced, nodes had been silent for 400 ms, or a log had not moved for 1.5 s. They shared six cores.
Commands under 16 KiB are sent unasked, and each stuck one still costs a voter about ten replies a second.
