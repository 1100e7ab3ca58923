# Minutes and hours were saved in 1970

**How it showed.** A time in minutes or hours with no `precision` got 204. It also saw `1_0` saved as 10, and `0x1p4` as 16.

**Found by** a model that tested posts and brokers.

**Cause.** The check for a wrong unit tried only four of the six. The library reads numbers as Go does.

**Fix.** It tries all six, and those spellings are malformed.

**Test.** `TestBadLineCostsOnlyItself`.

**Cost.** None.
