# A bad status with a sign was taken for good

**How it showed.** A post with `quality=-2138308608`, which is OPC UA's `0x808C0000` as a signed 32-bit integer, was saved as good.
An import missed such a code beside a label, and took a wide file's column of them for a sensor.

**Found by** a tester, a model that wrote none of the code, by reading.

**Cause.** Only unsigned numbers were recognised as codes.

**Fix.** The signed forms of `0x80000000` to `0xBFFFFFFF` are bad codes too. In a post, other negative numbers are not, as a `quality` of `-70` may be a signal's strength.

**Tests.** `TestQualities`, `TestABadUnifiedCodeCanHaveASign`.

**Cost.** None.

**Twins.** A tester (a model) found that a post took `Comm failure (-2138308608)` and `2156658688 (x)` for good, unlike an import. So it did `0 (Bad)` and `Bad (0x0)`.
Both now part a code from its label with one function (`TestQualities`). The usual good qualities reach no regular expression.

**On the way.** Another tester found that a labelled number of over 32 bits, as in `Grade A (4006381333931)`, then counted as bad. No status is so large, so a post now takes none for one (`TestQualities`).
