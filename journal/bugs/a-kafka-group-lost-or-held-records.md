# A Kafka group lost records, or held them for ever

**Found by** a model that tested 0.6.0.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| O819 | Two clusters behind proxies each got half of the records | With no id, both default groups had one name | The command asks for `--group` | `TestAClusterThatTellsNoIDNeedsAGroup` |
| O804 | Records expired unread with no note | Kafka had forgotten the commit too | A partition with no commit that starts above 0 is noted | `TestRecordsThatAreGoneBeforeAGroupsFirstCommitAreNoted` |
| O802 | A second login read nothing | The group's leader assigns only the topics that it may see | A new default group has a hash of the topics | `TestTheDefaultGroupIsTheOneThatHasReadTheTopics` |
| O803 | 1,200 partitions were never committed | One request was over the broker's 1 MiB | The metadata is 25 bytes, and a request has 1,000 partitions | `TestNoCommitOutgrowsWhatABrokerTakes` |
| O805 | A member that reached no node kept its partitions | The client sends heartbeats by itself | It leaves after 20 s of failures, if no node takes even an empty post | `TestAMemberThatReachesNoNodeLeavesItsPartitionsToOthersAndReturns` |
| K845 | A topic that was made again was never read | The client keeps the old topic's id | The member starts a new client, as for O805 | `TestATopicThatIsMadeAgainIsReadFromItsStart` |

A hash alone would start a new group, and read everything again, whenever `--topic` changed. So the command first looks for a group of its cluster and table that has commits in its topics. That finds the groups of 0.6.0 too.
Leaving after 20 s of any failure was the first idea for O805. A backlog that queues at a busy node would then never have been saved.
