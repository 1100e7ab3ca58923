# A sound file that was put back was deleted as surplus

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** All three voters' copies were damaged in one frame. A sound file was put on a fourth node, which deleted it. So it did beside an object with such damage.

**Cause.** A copy counted as sound until a read or a scrub met its damage, and a restart forgot that. Of an object, only the last frame was read.

**Fix.** A census deletes a surplus copy only once the nodes whose copies stay have read them through, within the last two censuses' time. A read that meets damage marks the copy, which is then fetched again.
The meta range's leader reads those of release 0.4.0 over the network. It reads an object whole before its copies go, damaged ones too, unless its upload has read it back since the census before.

**Tests.** `TestAFileThatIsPutBackOutlastsTheVotersUnnoticedDamage` and `TestAFileThatIsPutBackMendsItsObject`.

**Cost.** After a move or a drain, each voter reads the moved history once, within the rate of repair. A new leader of the meta range downloads the objects that still have copies on disk.
There is one new kind of message. A census that release 0.4.0 takes verifies nothing.
