# A recovery removed nodes that its survivors half knew

**Found by** reading, after a lead from an earlier review.

A revival of the meta range removes every node that the surviving views lack, since nobody has asked what it holds.

| The node | What happened | Now |
| --- | --- | --- |
| Is a keeper, or a member of a surviving replica | It was removed unasked, though a range might have had its majority with it | The order is refused until it is started or named. `TestANodeThatOnlyARangeKnowsOfMustBeNamed` |
| Was waiting to join, and its registration was in the survivor's log | It was refused for good, until somebody emptied its empty folder | It draws a new name, and joins. `TestAFolderThatWasRemovedBeforeItHeardOfJoiningJoinsAsANewNode` |
| Had joined, is silent, and is only in that log | It was removed without a word | It is still removed, like one that no survivor has heard of, and the command lists it. No test |

**Cost.** The first case takes a second command.
