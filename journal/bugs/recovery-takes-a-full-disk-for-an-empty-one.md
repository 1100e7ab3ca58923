# A recovery took a node with a full disk for one that holds nothing

**Found by** a review of the last release.

**How it showed.** One node was gone, one lagged, and the third had every write but a full disk. `shoal recover --apply` restarted every
range from the one that lagged, and none of five acknowledged rows was left. It then failed without saying which ranges it had reset.

**Cause.** A host that has stopped lists no replicas, and the survey passed that on as an answer. The plan was printed only on success.

**Fix.** A node says when it cannot tell what it holds: its disk has failed, or it is stopping, starting or saving a new replica. The order is then
refused by name. An order that fails midway prints the steps that it made. Three twins went with it:
- The survivor was chosen by the length of its log, and a longer log of an older term lacks committed writes. Terms now come first.
- A replica that cannot apply its log could be chosen, and the recovery then failed at every try. It now only gives history.
- A revived log can hold a split, whose pieces had no majority either. The order now surveys again until nothing is left, and goes in key order for merges.

**Tests.** `recovery`: `TestANodeWhoseDiskHasFailedIsNotTakenToHoldNothing`, `TestTheNewestLogIsRevivedWhateverHistoryItLacks`.

**What failed.** The first test expected a refusal as soon as the node had failed. A node whose clock file fails first still lists its replicas, which is right.

**Cost.** A recovery needs every running node to work, and takes a quarter of a second longer.
