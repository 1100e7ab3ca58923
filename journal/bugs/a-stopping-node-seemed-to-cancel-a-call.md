# A stopping node seemed to cancel another node's call

**How it showed.** During a rolling restart, `shoal.split`, `shoal.merge` or `shoal.move` on a healthy node could end with `57014`, "context canceled", though nobody had canceled it.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A node that stops ends the context of the requests that it serves. Their error raced with the end of the link, and reached the caller if it won.

**Fix.** Such a request is not answered, so its caller always sees the link end. The statement then gets `40003`, which says that the node went away.

**Test.** `TestACallThatItsServersStopCutsShortIsLost`.

**Cost.** None.
