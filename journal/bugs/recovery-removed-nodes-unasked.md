# A recovery removed nodes that its survivors half knew

**Found by** reading, after a lead from an earlier review.

A revival of the meta range removes every node that the surviving views lack, since nobody has asked what it holds.

| The node | What happened | Now |
| --- | --- | --- |
| Is a keeper, or a member of a surviving replica | It was removed unasked, though a range might have had its majority with it | The order is refused until it is started or named. `TestANodeThatOnlyARangeKnowsOfMustBeNamed` |
| Was waiting to join, and its registration was in the survivor's log | It was refused for good, until somebody emptied its empty folder | It draws a new name, and joins. `TestAFolderThatWasRemovedBeforeItHeardOfJoiningJoinsAsANewNode` |
| Had joined, is silent, and is only in that log | It was removed without a word | The survey reads the entries that the revival would apply, and the order is refused until the node is started or named. `TestANodeThatOnlyTheMetaLogKnowsOfMustBeNamed` |
| Is only in a change of members in some range's log | It was removed without a word | The same. `TestOfTheNodesInALogOnlyOneThatWaitsToJoinNeedNotBeNamed` |

The third case was shown on processes by pausing two nodes of three as a fourth joined, and then killing all three. `--lost 2,3` removed node 4 too, and is now refused.

**Cost.** All but the second case take a second command. So does the second if the order falls between two of the node's tries to join, since only a node that is asking is known to hold nothing.
The survey's reply has three more fields.
