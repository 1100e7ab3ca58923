# Quality tags multiplied a line

**How it showed.** A line with `quality` in 128 spellings killed a node.

**Found by** a model that tested access rules and guards.

**Cause.** Each spelling made a status for every field.

**Fix.** More than two spellings are a repeated tag. Two were always taken, and are harmless.

**Test.** `TestBadLineCostsOnlyItself`.

**Cost.** None.
