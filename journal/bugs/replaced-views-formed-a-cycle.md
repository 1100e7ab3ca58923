# Two replaced views formed a cycle

**Found by** a model that tested the fixes of access.

**How it showed.** Two sessions each made a view read the other's, and both committed. Neither view could be read, and the definitions that a restore runs failed.

**Cause.** Each statement looked for a cycle only in its own catalog.

**Fix.** The merged catalog is checked too, and a commit claims every view under its own. The later one gets `40001`.

**Tests.** `TestViewsThatAreReplacedAtOnceFormNoCycle`.

**Cost.** None that was measured.
