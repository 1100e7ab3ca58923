# `state_agg` built its result before it asked for memory

**How it showed.** Twelve million large floats took a node past twice its budget, and the statement outlasted its timeout.

**Found by** a model that tested access and guards.

**Cause.** It made every period first, and never yielded. `rollup` copied a batch of summaries before charging, and `lttb`, `unnest` and each reader of states made whole lists with no charge.

**Fix.** States are written straight into their encoding, which asks before it grows, and are read in place. `rollup`, `lttb` and `into_values` ask first. Every loop over points or periods yields. The encodings are unchanged.

**Test.** `TestSummariesAskForMemoryBeforeTheyTakeIt`.

**Cost.** None was measured.
