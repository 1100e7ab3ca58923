# A learner on a slow link was never promoted, and blocked repair

**How it showed.** A voter died, and its range, which was written ten times a second, chose a node 300 ms away. After 130 s it still had the dead voter and the learner.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A learner was promoted only if it was at most one round of 100 ms behind. It kept taking entries, so it was not given up either.

**Fix.** A learner with all history is also promoted if it was less than 2 s behind at three checks in a row, 2 s apart. A majority of the new voters must still be caught up, so writes do not wait for it.
Giving it up instead would throw away a whole copy.

**Test.** `TestALearnerOnASlowLinkReplacesADeadVoter`.

**What remains.** A learner still waits while writes go on if it stays over 2 s behind, or if the new voters have no caught-up majority without it (`TestALearnerThatStaysFarBehindReplacesADeadVoter`, expected to fail).

**Cost.** A written range can now get a distant voter, as an idle one always could.
