# Several running nodes could have one id

**How it showed.** Found by a review of the last release. Machines were cloned from an image in which a node had waited to join. All became node 1, each said that it was ready, and two of the three refused all data.

**Cause.** A folder's random name is saved before joining, and a known name gets its old id. Nothing noticed a second process with one id.

**Fix.** Until the node has joined, the name holds only for the machine and peer address that it was drawn for. A node that has joined and finds itself at a new address
first greets the one on record. Wherever two processes of one id meet, there or as seeds, the younger stops and says why.

**Tests.** `TestMachinesFromOneImageAreNeverOneNode` and `TestOfTwoProcessesWithOneIDTheYoungerYields`.

**On the way.** The file's identity cannot tell clones apart, since an image keeps inodes and change times. Letting each peer refuse whichever it heard second could stop both.

**Cost.** A start at a new address takes up to 1 s longer. A node that is moved between being admitted and saving its id leaves a dead member to drain.
