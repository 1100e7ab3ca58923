# A DELETE of wide rows took the replicas past their memory

**Found by** a model that tested 0.6.0 at its limits (L802).

**How it showed.** One `DELETE` of 20,000 rows of 32 KB took three nodes of 512 MiB past 768 within seconds of each other.

**Cause.** The index of intents kept each key in the slab that also held the row's chain. So every old row stayed in memory until the commit ended, though it had long been written.

**Fix.** Intents have slabs of their own. The same deletion now ends, in 33 s on three shared cores, and no node passes 768 MiB.

**Test.** `TestIntentsHoldOnToNoSavedRow`.
