# One pause for a read of the clock

## The problem

On 492 one-core machines the clock was 24 ms of a query's 26, and on 45 it was the largest wait of 58% of the slow statements. A server paused up to 12 ms between its rounds, and its relay up to 8.
From about 140 servers there was a third level, with a pause of its own. Three of five keepers were asked, so a stall of any of them cost a hedge. Times below are in ms.

## The method

`go test ./internal/clock -run - -bench Crowds` runs the real code on modelled machines: 115 µs for a packet at each end, about 2.2 for a round trip, and hosts that take 3% in pauses of about 1, or for 15% of the machines 20 to 60% in pauses of about 3.
With the old code it gave a server 90 rounds a second, as the real machines had. Each cell is the p50 and p99 of a read on a calm host. The rows build on each other, and are means of three seeds but for the last two.

| Design | 90 one-core machines | 1,000 | 72 four-core |
| --- | --- | --- | --- |
| Before | 15.4, 30 | 23.1, 44 | 6.7, 18 |
| A relay's rounds leave at a fixed period, to all keepers. A server asks just in time for the next of four. One level | 10.9, 22 | 15.4, 37 | 7.5, 14 |
| Relays agree on the period, and take turns in it by the golden ratio | 9.1, 20 | 11.3, 28 | 7.8, 15 |
| A server that seldom reads asks at once, and lets the question wait at the relay | 9.0, 20 | 10.7, 27 | 7.8, 15 |
| The same, in one seed, with 24 relays in place of 21 | 8.8, 18 | 10.2, 26 | 7.7, 14 |
| **At most 1,000 rounds a second for a keeper**, since 1,100 kept real ones half busy | 9.0, 20 | 12.0, 31 | 7.8, 15 |

Four-core machines lose a millisecond in the median, for about half the messages. On 90 machines messages rose by nearly half before the last row.

| Varied by itself | Result |
| --- | --- |
| Only the quickest three keepers are asked | The p99 rose by 5 to 8 |
| Two relays for each server, or three | Two cost 2 in the p99, and three up to 2 |
| A margin of 8, 12, 15 or 25% of a trip | Within noise |
| A server asks for a write's stamp half a trip before it is due | A commit wait is 1.5 to 2 shorter |
| 18, 21 or 30 relays for 1,000 machines | 11.1, 11.3 and 12.1, with the busiest relay at 50, 40 and 27% |

## Not built

| Idea | Why |
| --- | --- |
| All servers and relays share one rhythm | Reasoned. Twelve relays would queue for 2.8 at each keeper, and a late question would wait a whole period |
| Always ask two relays | Reasoned. It doubles the relays, so it doubles the period |
| A post's server reads the clock for it | Reasoned. The read must still come before the write, so it saves one round trip of about twelve, and moves the check of credentials |
| Replace each slow keeper | A change stops the clock, and a fifth of real machines were slow at some time. Two are replaced together |

## A change of keepers

Cutting off a keeper of six local nodes had given seconds of 28 to 42, where 0.5.0 had 9 to 13. Twelve such cuts, at a tenth of `veltra`, gave 29 to 37 where the keeper also led the hot range, and mostly 10 to 23 otherwise. The earlier runs did not record who led, and 0.5.0 was not run again.
One cause was found by reading. Readers back off while the keepers are sealed, and so noticed the new ones late: a stop of 85 made a read take 131. Keepers now keep each reader's last question, and answer it as soon as they can.

## Wrong guesses

- That relays could each choose a period from their own round trips. Their departures then drifted into clumps, which cost 4 at 1,000 machines.
- That a mean of each relay's trips would do. After one outage it kept sound relays out for many seconds, so it now falls at once.
- That a late round could go to all four relays. At the start, that alone kept them full.

## More relays, and closer departures, in 0.7.0

A review modelled three constants. I varied each in the same model, with a fifth of the hosts noisy, over three seeds. Cells are the p50 and p99 of a read, and then the p99 in the second after a zone is cut off with two keepers.

| Change | 12 four-core | 36 | 108 | 90 one-core | 490 |
| --- | --- | --- | --- | --- | --- |
| None | 7.4, 14.9; 31 | 7.7, 14.9; 31 | 8.2, 15.9; 26 | 9.4, 21.2; 28 | 12.8, 35.6; 38 |
| Eight relays of its zone, not four | The same | The same | The same | The same | 12.0, 30.7; 35 |
| That, and no least gap between a server's rounds | 6.9, 12.3; 29 | 7.1, 12.2; 28 | 7.5, 13.5; 23 | 8.8, 20.1; 27 | 11.5, 30.3; 34 |
| That, and every spacing a quarter smaller, as the review had it | 7.3, 13.7; 27 | 7.6, 13.9; 26 | 7.9, 15.5; 22 | 8.7, 19.4; 26 | 10.2, 25.8; 30 |
| **In its place, only the largest spacing is** | 7.1, 12.9; 28 | 7.1, 11.9; 26 | 7.6, 13.4; 22 | 9.0, 20.5; 28 | 10.2, 26.2; 31 |

The review's spacing put four-core relays on 0.75 where they had 0.5, and took back half their gain.
The clock's messages rise by a sixth to a third. On 490 machines the busiest keeper goes from 25% of its core to 32, and the busiest relay from 29 to 42. On 108 that relay goes from 1.1 cores to 1.25.
With pauses of about 15 in place of 3, the p99 on 490 falls from 41 to 31. The model knows no bare acknowledgements, of which more links have more.

### Relays that cannot keep up

On 270 machines with that tuning, a zone's loss had a p99 of 291. The typical read took 110 for a tenth of a second, while the relays sent half as many packets again over that second, and their hosts began to hold them.
My model of the loss had missed it, because clients did not repeat their queries there, and relays had their machines to themselves.
[With both](attempts/relays-that-fall-behind.patch), and 270 µs for a packet, it showed the same, and that **the tuning had made it worse.** Cells are the p50 and p99, over three seeds.

| Change | Calm | The half second of the loss | The next |
| --- | --- | --- | --- |
| 0.6.0 | 16.3, 36 | 51, 92 | 17.5, 35 |
| The tuning | 13.8, 29 | 157, 244 | 27, 219 |
| With the least gap again | 14.6, 29 | 85, 156 | 16.5, 70 |
| A relay's signs of life, second relays and the turn to all of them come later or go | 13.7, 29 | 97, 184 | 18.4, 147 |
| A pause of 4 for each round in flight past two | 13.8, 29 | 86, 172 | 15.7, 71 |
| A pause of three times the part of the usual wait that queues explain | 13.8, 30 | 65, 193 | 15.3, 33 |
| **That, and at least the time for which nothing has been answered** | 14.1, 30 | 43, 94 | 15.1, 30 |

The fourth row adds nothing to the last. Where relays have room, the last costs 0.1 in the median and 0.7 in the p99, on one-core and on four-core machines. It was checked only in the model.

## The rules in detail, as of 0.6.0

### Relays

Where packets are costly, each relay keeps a *timetable*, so that a read pauses once and not at each level. Its rounds leave at a fixed period and go to all keepers, so it waits for no slow one.
The period grows with the number of relays, which bounds the keepers' load: a millisecond for each on one-core machines 2.5 ms apart, and less on larger or nearer ones. Relays take turns within it.

A server learns the timetables of up to four relays from their answers, and asks just in time for the next departure. If that answer is a few milliseconds late, it asks the next, and leaves the first out until it has answered.
If all are silent for four times the usual wait, it asks the keepers. Above 128 nodes only two servers of a zone do that, for the others. A timetable only chooses when to ask: a relay still answers with a round that it sent after the question came.
