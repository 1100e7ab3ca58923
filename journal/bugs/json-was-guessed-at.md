# More of JSON was guessed at

**Found by** a model that tested 0.6.0, and N931 and N934 by one that tested these fixes.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| K806 | A 0 beside `"success": false` was good, unless it was under `value` in the same object | Such a key spoke only of a `value` | It puts all readings of its object and below in doubt, also from within a header. Its own reading is saved, since it may be an alarm |
| P802 | The zone beside a time was passed over | Only a date and a clock were joined | The import's tests for a zone and for AM and PM are in the vocabulary. A sure zone in the object or around it is used, and any other part puts the time in doubt |
| P803 | Times as keys became sensors | Only values were looked at | Such a key gives the time. One that cannot be read, or is a number of over a day ago, is in doubt |
| K804 | `"Anlage": 1` and `2` merged two machines | A number under an unknown key was a reading | It becomes a label by what the stream shows |
| N931 | Topics that differ under a `+` merged sensors | Those levels named only a bare value | They are a label, as Kafka's keys are. `*` and `**` say that they mean nothing |
| N934 | Ignition's errors were good when written with a sign | Signed codes ended at `0xBFFFFFFF` | Any of ten digits is bad |

K804 has no exact answer. Taking every unknown whole number for a label would set aside most counters and switches. Waiting for a sample, as the import does, would fill the broker's window.
So a key that has only had 1 to 32 is a label if its first change comes with another reading's leap, or if its first numbers take three rounds. Machines that are alike still merge for those rounds, and for good if they come in no order or count from 0 or past 32.

A model that reviewed the fix found three needless doubts, which are mended: a 0 before a key's first small number was forgotten, a reading that always leaps counted as evidence, and a MAC address and a torque `tz` passed for a time and a zone.

**Cost.** A machine's `"fault": true` beside its readings sets them aside until `--sensor-keys fault` is given. So does a gear that first changes as its speed doubles.
Decoding one message took, in ns, in three alternate runs on a shared machine:

| Message | 0.6.0 | Now |
| --- | --- | --- |
| One reading | 1739, 1674, 1319 | 1771, 1559, 1770 |
| Three, of which two are small numbers under unknown keys | 2138, 1821, 1791 | 2480, 2468, 2481 |
| A time with no zone, which has the message searched for one | 3957, 4094, 4109 | 5963, 6466, 6162 |
| A hundred readings | 36948, 26809, 31694 | 30193, 31469, 33256 |

**Tests.** `mutation_test.go` moves each key through nine shapes of a message. `TestLevelsThatNameNothingMayTellSensorsApart` and `TestACodeWithItsTopBitSetIsBadWithOrWithoutASign` have the last two.
