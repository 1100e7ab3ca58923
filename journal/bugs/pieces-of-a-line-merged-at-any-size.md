# The pieces of a line merged at any size

**Found by** a model that tested the placement of history, by reading.

**How it showed.** By reading, a line with very many rows would be cut for its size, merged, and cut again.

**Cause.** The limit went when sizes came to include segments, which pieces share.

**Fix.** A range with over 24 GiB outside its segments offers no merge.

**Test.** `TestPiecesOfALineThatWouldBeCutAgainDoNotMerge`.
