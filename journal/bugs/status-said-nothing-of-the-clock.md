# `shoal status` said nothing of a clock without a majority

**How it showed.** With three of five keepers gone, every query got `58000` while the status said that no range lacked replicas. By reading, a draining node that died also counted as up until `--dead-after`.

**Found by** a tester, a model that wrote none of the code.

**Cause.** The status had no section for the clock, and the state `draining` hides `suspect`.

**Fix.** A section lists the keepers that do not answer, and says whether a majority is left. A silent draining node is not up, and its `problem` says `does not answer`.

**Test.** `TestStatusShowsAClockThatLacksKeepers`.

**Cost.** The output has one more section.
