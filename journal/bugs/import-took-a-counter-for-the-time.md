# An import took a counter for the time

**How it showed.** Beside `Date` and `Time`, a counter of ten digits headed `Data (bytes)` put every reading in 2009, with exit code 0. An uptime headed `Time (ms)` did the like.

**Found by** a model that tested clients, imports and the console.

**Cause.** Unix times outranked a written date, and the two were never compared.

**Fix.** The file is refused unless some row's count lies within two days of its written date.

**Test.** `TestACounterDoesNotReplaceAWrittenDate`.

**Cost.** Unix times beside an unrelated `Date` need `--time-columns`.
