# An import saved a file of only bad qualities as good

**How it showed.** A day's file of a sensor that was down had only OPC DA's code 24. Its readings were saved as good.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Only a 192 showed that the codes were OPC DA's. Any other numbers were read as OPC UA's.

**Fix.** If the first MiB has only numbers that OPC DA names as bad or uncertain, a bad one other than 0 puts the file in doubt.

**Test.** `TestOnlyBadClassicQualitiesAreNotSavedAsGood`.

**What failed on the way.** The first fix missed codes with limit bits, such as 17, and bad codes beside a good one other than 192, such as 216. Both now put the file in doubt.

**Cost.** Such a file needs `--quality-codes`. A file of only zeros is still taken for OPC UA's good ones, and one with 1, 2 or 3 for another system's.

**Other spellings.** A tester then found that the doubt missed codes with a label such as `24 (Comm Failure)`, in hexadecimal or under OPC HDA's flags, a `216` after a MiB of zeros,
and a column in which one `3` stood beside `216`. Those files are now refused too, until `--quality-codes` is given (`TestBadClassicQualitiesAreDoubtedInAnySpelling`).
