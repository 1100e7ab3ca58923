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

**More twins.** A tester found that `2156658688.0`, `StatusBad (0x0)`, `(0) Bad` and `Comm failure (Bad)` were good in a post. Imports missed the last three too, and `2.156658688e+09` and `2,156,658,688`.
A post had its own reader of codes, and shortcuts that took most texts with `(0x0)` for good. Both now use one reader, and the one shortcut left asks only for what every bad quality has.
A later `Bad` counts only in brackets or at the end after a separator, so `not bad` and `Bad: 0` among counts do not (`TestQualities`, `TestABadQualityIsBadInAnySpelling`).
A field `quality` whose type is a number stays an ordinary sensor, as documented.

**Too many.** A tester found that `Valid [bad_blocks]`, `free=3221225472` and `Good_Clamped (Bad)` had then become bad, and that `StatusCodes.BadTimeout` was still good.
A longer name among other words now needs its capital, and a code there must start with `0x80` or `0x81`, as those that OPC UA assigns do (`TestQualities`).
`free=2147483648` stays bad, since that number is the plain code `Bad`.
