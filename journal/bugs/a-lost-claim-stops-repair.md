# A second fault could stop repair for a minute

**Found by** a review of the last release.

**How it showed.** In a storm of faults, six ranges stayed at two voters for over a minute, and were then all repaired at once.

**Cause.** By reading: a node admits one repair at a time, and the claim of a leader that died held that place for a minute.

**Fix.** A leader renews its claim each second, and it lapses after five. So a repair that takes over a minute also keeps its place.

**Test.** `policy`: `TestTheClaimOfALeaderThatHasGoneSoonLapses`.

**Cost.** One small call a second for each party to a move.
