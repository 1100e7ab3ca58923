# The parser kept memory outside the budget

**How it showed.** Statements of 20 MB from one client took a node with a budget of 1 GiB to 1.5 GiB. Eight clients took it to 2.0 GiB.

**Found by** a tester, a model that wrote none of the code.

**Cause.** PostgreSQL's parser makes several copies of a text in C. Once glibc has freed a large block, it takes the next ones from the thread's arena and keeps them there,
so over 600 MiB stayed resident beside a Go heap of 24 MiB. Nothing reserved those copies while they were in use, either.

**Fix.** Fixed thresholds make glibc give blocks of 1 MiB or more back at once. A parse reserves 8 bytes for each byte of its text. The same runs peak at 0.6 and 0.75 GiB.

**Tests.** `TestTheParserKeepsNoMemoryOfLongTexts`, `TestTheParsersCopiesOfATextCountTowardTheBudget`.

**What failed on the way.** With the thresholds alone, eight clients still reached 1.1 GiB.

**Cost.** A long text's pages are faulted in anew for each parse. On a node of 1 GiB, a statement that must be parsed can have about 38 MiB, where any message passed,
and the eight clients had two thirds of their statements refused, where it was one third.
