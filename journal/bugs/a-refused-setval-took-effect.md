# A `setval` that was refused with `40001` took effect

**Found by** a model that tested clocks, buckets and sequences.

**How it showed.** With stalled disks, `setval` got `40001`, and the sequence then gave old values again.

**Cause.** Every unknown outcome of a counter's change became a conflict, which is harmless only when values are drawn.

**Fix.** A change that sets the counter keeps its `40003`.

**Tests.** `TestASetvalInDoubtSaysSo`.

**Cost.** None.
