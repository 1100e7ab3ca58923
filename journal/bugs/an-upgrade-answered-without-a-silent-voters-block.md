# An upgrade answered without a block that only a silent voter had

**Found by** a model that reviewed the known issues.

**How it showed.** After an upgrade from 0.2.0, two voters answered without one block of readings while the third was down.

**Cause.** After 10 s a majority excused its doubt, and served.

**Fix.** No time ends the wait. The migration asks every voter that an operator has not given up, and the range keeps its voters meanwhile. A stored excuse is read as a doubt.

**Tests.** `TestNoAnswerLacksABlockThatOnlyASilentVoterHas`, `TestAnOperatorCanGiveUpASilentVoter`, `TestADoubtThatAnEarlierReleaseExcusedIsADoubtAgain`.

**Cost.** Such a cluster serves nobody until that voter returns, or `shoal recover --lost` names it.
