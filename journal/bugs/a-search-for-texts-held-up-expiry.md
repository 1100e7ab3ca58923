# A search for deleted texts held up expiry

**Found by** a model that read the erasing of texts.

**How it showed.** In a test, nothing expired on a node while its search waited for a segment. The same loop ends lapsed transactions and drops tables.

**Cause.** The search was a step of the node's sweep.

**Fix.** Freeing what is deleted has a loop of its own.

**Test.** `TestReadingsExpireWhileASearchForTextsWaitsForHistory`.

**Cost.** A node lists its replicas once more every five seconds.
