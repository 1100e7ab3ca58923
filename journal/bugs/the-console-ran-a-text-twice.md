# The console ran a text twice

**How it showed.** A connection broke before the SQL box had its reply. `SET n = n - 10` took 20 in Chromium and 30 in Firefox, and the page said `UPDATE 1`.

**Found by** a model that tested clients, imports and the console.

**Cause.** Browsers send a POST again, unasked, when a reused connection ends with no reply.

**Fix.** The box fetches a ticket first, which its node takes once. A refusal may be that of the repeat, so the page then no longer says that nothing ran.
Two designs were set aside. An id that the page makes up is unknown to a restarted or another node. Headers that are sent before the text runs can be lost as the reply is.

**Test.** `TestATextThatTheBrowserSendsAgainRunsOnce`.

**Cost.** One more round trip for each run. A load balancer must keep a browser on one node.
