# `shoal status` counted a stopped node as a working voter

**How it showed.** For 1.5 s after a node exited, `shoal status` said that no range lacked replicas. A script that replaced nodes one at a time, and waited for that line, cost every range
its majority for good. A tester, a model that wrote none of the code, found it.

**Cause.** The survey of ranges knew that the voter had not answered, but the verdict went by gossip alone.

**Fix.** A voter that did not answer the survey is not live, and the range's problem names it.

**Test.** `TestAVoterThatDidNotAnswerIsNotLiveWhateverGossipSays`. **Cost.** A node that is too slow to answer one survey shows as a problem in it.
