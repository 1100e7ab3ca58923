# An import saved readings of quality `0x00` or `0 (Bad)` as good

**How it showed.** Beside qualities of 192, those readings went to `readings`.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Codes were read only in decimal and alone, and a word counted only at the start of its cell.

**Fix.** A code may be hexadecimal, and have a label before or after it. A label of `Bad` or `Good` decides, and otherwise the code does.

**Test.** `TestAQualityMayBeHexadecimalOrLabelled`.

**Cost.** None.
