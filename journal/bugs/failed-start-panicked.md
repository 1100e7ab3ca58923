# A start that could not read its view panicked

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A read error on the file `view` ended the node with a panic that hid the error, where it should have waited for its disk.

**Cause.** The clock had begun to dial the other keepers. Closing the transport released those dials, which looked their addresses up in the view that had not been loaded.

**Fix.** A dial that the transport's end releases gives up at once.

**Tests.** `transport` `TestATransportThatNeverListenedResolvesNothingAsItCloses`.

**Cost.** None.
