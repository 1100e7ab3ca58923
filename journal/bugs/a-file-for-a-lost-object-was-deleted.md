# A file that was put back for a lost object was deleted

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** A bucket lost an object, and its file was put into a node's `segments/`, as the manual says. The node deleted it, and reads kept getting `58000`.

**Cause.** A census took every copy of a file that had moved to a bucket for a leftover.

**Fix.** A census spares such a copy until the meta range's leader has read the object's last frame. If that is missing or damaged, or a read has found damage elsewhere, the leader uploads the file again.

**Tests.** `TestAFileThatIsPutBackMendsItsObject`.

**Cost.** One small request for each object that moves. Its copies stay for one more census, and for as long as the bucket does not answer, so a drain then waits for them too. Damage that no read has met needed [a further fix](a-sound-file-is-deleted-as-surplus.md). An object that is lost between that request and the deletion of its first copies is not seen.
