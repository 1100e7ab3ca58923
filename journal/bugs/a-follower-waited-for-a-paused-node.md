# A follower waited 16 s for a paused node

**Found by** a model that tested the follower under faults.

**How it showed.** Its node was paused in the middle of a read, and the backup's newest moment stood still for 16 s.

**Cause.** The tools leave a node after four unanswered pings, which suits a copy of gigabytes. A follower's reads are short, and cost little to repeat.

**Fix.** It leaves after one, which takes 4 s. Its sampler already leaves a node after 3 s.

**Cost.** A node that is too busy to answer a ping in 3 s has the read repeated at the next.

**Test.** `TestAPromptLinkLeavesANodeAtItsFirstUnansweredPing`.
