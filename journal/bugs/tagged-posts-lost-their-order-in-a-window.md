# Tagged posts lost their order in a window

**How it showed.** Six overlapping posts for one device went to a table with a `reorder_window`. Three had a `quality` tag, and one a late reading of another sensor. Eight of their twelve good readings were rejected as late. No release had it.

**Cause.** [A post with statuses goes as `Unchecked`](a-status-stood-beside-another-lines-value.md), and the window's one command takes the strictest terms of its writes. So the late reading had the range leave
the device alone for all six. Each then sent its readings again by itself, with no window.

**Fix.** A post that will wait in a window reads first, as very large ones do, and goes with the usual terms. It waits far longer there than the read takes.

**Test.** `TestALateReadingCostsNoTaggedRequestItsPlaceInTheWindow`.
