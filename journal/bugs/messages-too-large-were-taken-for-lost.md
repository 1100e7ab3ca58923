# A message that was too large to send was taken for a lost one

**Found by** a review of the last release.

**How it showed.** A heavy query with three results of 24 MB ran for ever on a node without a replica. So did one whose spans held a name of 20 MB.

**Cause.** The router ignored why the transport had refused a message. A parallel scan put up to eight pages in one reply, and each long scan that came to nothing started the request's deadline again.

**Fix.** A reply takes 56 MiB of results, and the rest are asked for again. A request or reply that is still too large ends with `54000`, or `40003` if it answers a command.
A reply that finds the link's queue full is replaced by `53000`. Only four lost scans in a row restart the deadline.

**Tests.** `sim` `TestAMessageThatCannotBeSentEndsItsRead`, `TestResultsThatFitNoOneReplyComeInSeveral`, `TestAScanWhoseRepliesAreAllLostIsGivenUp`. Some seeds now send one result in each reply.

**Cost.** The pages that did not fit are scanned again.
