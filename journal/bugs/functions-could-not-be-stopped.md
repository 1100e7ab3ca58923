# A statement inside functions could not be stopped

**How it showed.** `regexp_count(repeat('a', 1000000), 'a*b|a')` kept its core after its timeout, after its client had gone and after SIGTERM. So did counted repeats, and `ln` of a batch of long numerics.

**Found by** a review of the last release.

**Cause.** A search was bounded by its pattern's bytes and not by its program, and nothing looked at the context within a batch of calls.

**Fix.** Functions count their work in the `Env`, which yields through a `Meter`. A long search reads its string through a reader that does so, and ends early. `LIKE`, replacements, `ANY` and `ALL`,
and sums of long numerics yield too. What cannot be interrupted is bounded: compiling a pattern, a number template, and the keys of one batch.

**Test.** `TestLongWorkLooksAtItsContext` cancels after a number of looks, so it needs no clock. `TestWhatCannotBeInterruptedIsRefused`.

**What failed on the way.** A limit on a pattern's length was not enough: each wide range under `i` takes milliseconds to compile, and a search's memory is its size times its groups.

**Cost.** A search of a very long string does without the library's shortcuts. One comparison, `min` or `max` over a batch whose rows all share values of 30 MB still takes a second or two before it yields.
