# `--trust-files` overruled a peer, and failed after a second copy

**Found by** a review of the last release.

**How it showed.** B started from an old copy, and A told it so. Restarted with `--trust-files`, B voted again, and with A down, acknowledged writes were lost.
After two starts with touched files, the flag brought nothing back.

**Cause.** Whatever peers saw of a past epoch was ignored, the one that the flag would restore included, and the peer then forgot it.
A second copy replaced that epoch with one that had never had a replica.

**Fix.** A witness, peer or anchor, is checked against that epoch too. If the disk lacks what it saw, the epoch is given up for good, durably, before the peer hears that it was checked.
A second copy keeps the first epoch.

**Tests.** `TestTrustDoesNotOverruleAPeerThatHasShownACopyToBeOld`, `TestAnAnchorOverrulesTrustInAnOldCopy` and `TestTrustWorksAfterSeveralCopies`.

**On the way.** A witness of an epoch that the copy has never heard of also shows that it is old. The log no longer suggests the flag for a copy that its anchor has exposed.

**Cost.** None.
