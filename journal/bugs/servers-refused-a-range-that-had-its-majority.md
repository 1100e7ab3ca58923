# Servers refused a range that had its majority

**Found by** a model that tested 0.6.0 (S801, S802).

**How it showed.** After a merge, a quiet node's posts across the old cut failed for ever. And one server that was cut off from a range's leader made sound nodes give `58000` for as long as the cut lasted.

**Cause.** A server judged a command by its own cache of ranges, and asked nobody. It handed a request back only if nothing at all had answered, took no detour, and was avoided for just 40 ms.

**Fix.** A command goes whole to a leader if the server's cut is older than the sender's range. A server that is no member of the range takes a detour through a voter.
It hands a request back once most voters have been silent for 400 ms, and its nodes then ask it last for 5 s.

The router also counted a joint configuration as one, and so gave `53000` where one half had no majority. It now counts each half.

My first version repeated the command at once while the old cut stood, which spun if the leader was behind too. Seed 14 of `TestRollbacks` found that.

**Tests.** `sim`: `TestAServerThatKnowsAnOldCutStillTakesAWrite` and `TestAServerThatIsCutOffFromVotersIsPassedOver`.

**Cost.** In simulated time, writes that meet such a server take about 0.5 s. Heavy reads in the cut's first second take up to 1.4 s, since the server's own copy holds them.
