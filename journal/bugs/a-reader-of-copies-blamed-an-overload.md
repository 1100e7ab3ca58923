# A reader of servers' copies blamed an overload for an outage

**Found by** the model that [paced the falling back on voters](../falling-back.md), which left it as a known issue.

**How it showed.** In the simulation, with two voters paused, the reads of the outage's first half second got `53000` in place of `58000`.

**Cause.** Only a second of the voters' silence shows a missing majority. A read spent 750 ms at three holders before any voter was asked, and ended at 1.5 s.

**Fix.** A holder's first word that a read has waited in vain, after 250 ms, has the voters probed.

| Probed | A voter's replies to each node, a second, in a stall of 3 s (the limit is 1.5) |
| --- | --- |
| None, as before | 1.0 to 1.2 |
| All three | 1.3 to 1.5, and one seed of six passed the limit |
| **Two, and the third only if one is still silent at the next holder's word** | 1.3 to 1.4 |

**Test.** `TestReadersOfCopiesLearnThatARangeHasNoMajority` excused `53000` for the first read and the first half second, and now excuses none.

**Still open.** Voters that answer and do not hear each other say so only after 600 ms, and each of hundreds of servers may ask them only once in some seconds. To ask sooner is the traffic that once buried them.
`TestTheFirstReaderOfCopiesLearnsThatVotersDoNotHearEachOther` is expected to fail. Both codes say that nothing was done, and to try again.

**Cost.** Two probes from each node at each stall of a range that lasts 250 ms, at most once in 3 s.
