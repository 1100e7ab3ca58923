# A zone took back tiny voters as slowly as large ones

**Seen:** in the first run of `server-zones`, a node was still not ready a minute after its zone had returned. Ten ranges of 300 sensors each had their voter come back, one every 3 s.

**Cause:** the pace that keeps a returning zone from loading everything at once counted ranges, whatever their size.

**Fix:** a voter of under 10,000 sensors counts in proportion. `TestAZoneThatReturnsTakesSmallVotersBackSooner` fails without that.
