# Two recoveries at once brought a hole back

**How it showed.** Found by a tester, a model that wrote none of the code. Every voter had a hole, and two `shoal recover --apply` ran at once. Both succeeded, and most nodes then failed `/ready` for good, in 5 of 7 runs.

**Cause.** Both acted on one survey. The slower fetched the other replicas' rollups again after the first revival had given them up, and revived the range again.

**First fix.** A node skipped any step whose survey was from before its last revival of that range. The script was right in 4 of 4 runs. But two commands that surveyed
at different moments could choose different survivors, and no node would see both.

**Fix.** An order claims every survivor, and a node takes steps only for the order that has it. The lowest id is claimed first, so one order wins and the other is refused.
A claim has no timer: a node that is asked for a second one asks the first order's node whether that still runs. A node that restarts forgets its claim, and refuses steps until the next survey.
Two orders that share no survivor cannot be kept apart. Each has then named the other's nodes as lost.

**Tests.** `TestOfTwoOrdersAtOnceOnlyOneRevivesEachRange`, and `TestANodeTakesStepsForOneOrderAtATime`, which replaces the test of the first fix.
The former at first passed without the claims, since a replica that has a leader refuses a revival anyway. It now also needs one order to be refused with `55006` while the other revives, and a step with no claim to be refused.

**Cost.** Two more calls for each order. If the node that runs an order falls silent, the next must name it as lost or wait for it, as any order must.
