# A renewed certificate that was not yet valid was never tried again

**Found by** a model that tested clients and limited users.

**How it showed.** The authority's clock was some seconds ahead, and the node kept its old certificate for good.

**Cause.** Files were read again only when their sizes or times changed.

**Fix.** After a refusal, each look tries again, and only a change of the files is logged.

**Tests.** `TestACertificateThatWasRefusedIsTriedAgain`.

**Cost.** None.
