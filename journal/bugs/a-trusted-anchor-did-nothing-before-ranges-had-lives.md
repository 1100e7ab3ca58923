# A trusted anchor did nothing before ranges had lives

**Found by** a model that tested 0.6.0 (C804).

**How it showed.** At cluster version 6, a bare majority with `--trust-anchor` waited for `shoal vouch` after a power cut.

**Cause.** The check that stands in for lives began whenever shared memory was lost, whatever became of the life.

**Fix.** The sync marker names the life once its replicas have rejoined, in bytes that were padding. A start that inherits such a life needs no check.
Trusting any inherited life would have been wrong: two power cuts in a row would then confirm a life that no peer had.

**Tests.** `node`: `TestTrustedAnchorsSpareABareMajorityTheWaitBeforeRangesHaveLives` and `TestATrustedAnchorDoesNotConfirmALifeThatItsPeersHaveNot`.
