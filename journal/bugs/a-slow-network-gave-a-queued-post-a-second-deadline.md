# A slow network gave a queued post a second deadline

**Found by** a model that checked records of requests. It saw one 503 after 2.5 s, and found no cause.

**How it showed.** Thirty gateways posted old readings to a node whose network was delayed by 380 to 780 ms. In two runs, 51 of 402 refusals came late, after up to 4 s.

**Cause.** A write that left the queue at an age over 1.45 s was taken to be old for that reason, and got a new deadline. Here its login and its checks had taken the time.
A long post's queue also knew nothing of the wait before it, and its next read of the clock nothing of the queue.

**Fix.** While the last wait for the cluster was 400 ms or more, a small write keeps its deadline in the queue. One prompt check ends that, so a backlog still outlasts an election. A post's steps share its age.
The same two runs then had no late refusal in 452.

**Test.** `TestASlowNetworkGivesAQueueingBacklogNoSecondDeadline`, in the simulation.

**Cost.** On a slow network, such a post gets 503 where it might have been saved later.
