# An order to a paused leader never ended, and blocked a repair

**How it showed.** A range's leader was paused during a move. `shoal.move` on a healthy node never answered. When the move was part of an automatic merge, the left range was never repaired.

**Found by** a tester, a model that wrote none of the code.

**Cause.** The order had no deadline and no watch, and the connection to a paused process does not break. A merge and a repair share one job slot.

**Fix.** `transport.WhileAnswering` checks on the peer, and ends the call after three failures in a row. An order also ends if its leader has lost the majority. A merge's job is ended once its
range lacks a voter, so a neighbour's long move does not delay repair either. Every other call between nodes was read for the same fault. Those of `shoal recover` had it:
the order itself and the salvage of history are now watched, and the fetch of a View has a deadline.

**Tests.** `TestAnOrderEndsWhenItsLeaderFallsSilent`, `TestAMergeThatWaitsGivesWayToARepair`, and `TestALongCall...` in `transport`. In `recovery`: `TestAnOrderEndsWhenTheNodeThatTookItFallsSilent` and `TestASalvageEndsWhenItsSurvivorFallsSilent`, which both fail without the watch.

**Cost.** One small call every 1.5 s for each long order. An order to a leader that stalls for over 9 s gets `40003`, though it may yet be carried out.
