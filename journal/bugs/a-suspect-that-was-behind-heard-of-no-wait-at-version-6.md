# At cluster version 6, a suspect that was behind heard of no wait

**Found by** seed 2873 of the simulation, in a full run of CI. 0.6.0 has the same code.

**How it showed.** A range lost a voter's disk while another voter had rebooted, and did not serve again. The rebooted one had missed a change of members. By its own list it could go on, so it never said that it waited, and the simulated operator never vouched for it.

**Cause.** The other voters tell such a node that the range waits for it. They did so only from cluster version 7, since 0.5.0 does not know that message.

**Fix.** They always do. This release never runs beside 0.5.0, and the message is not stored.

**Wrong guess.** The vouch that now outlasts its process was suspected first, as the only change to the replicas. No vouch had been given.

**Test.** `TestASuspectThatIsBehindHearsThatARangeWaitsForIt` now runs in both versions, and failed at 6. It was not shown on real nodes.
