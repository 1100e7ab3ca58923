# The balancer's rules could undo each other

**Found by** a review of the last release.

**How it showed.** On 18 nodes under faults and constant splits and merges by hand, moves for size and for peers numbered 800 in eight minutes.

**Cause.** A range leaves its cell if another is enough lighter, and that took every cell to have nine nodes. Without the keepers' machines one has four. So the move could overshoot, and the range then had as good a reason to return.

**Fix.** The rule uses the cells' real sizes.

**Tests.** `policy`: `TestARangeThatLeavesForASmallCellHasNoReasonToReturn` fails without it. `simulator`: `TestMovesStopBesideTheKeepers` passes either way, and guards the rest.

**What failed.** Endless moves were not reproduced with steady load and members. Eighteen real nodes with 40 ranges came to rest within 80 s before the fix, idle and under queries. Most of the 800 probably answered the splits and moves by hand.

**Cost.** None.
