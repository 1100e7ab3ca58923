# A long bad value hid the other bad lines of a COPY

**How it showed.** With bad values of 60 KB in lines 2 and 3, the error did not name the bad lines 4 and 5. Its counts were right.

**Found by** a tester, a model that wrote none of the code.

**Cause.** The reasons were joined first, and the whole was then cut to 16 KiB.

**Fix.** Each reason is cut to 1 KiB.

**Test.** `TestALongBadValueHidesNoOtherBadLine`.

**Cost.** Less of a long value is quoted.
