# Two nodes ran under one id

**Found by** a model that fixed the handling of two histories.

**How it showed.** A node joined in each of two histories, and both got the id 4. When the first returned, it went on as node 4, and registered its folder as a node 5 that never answered.

**Cause.** Folders were compared only after a recovery.

**Fix.** Both ends of a connection refuse a node under whose id they list another folder. A node stops, and keeps its folder, when a newer view than its own says so.
The refusal alone does not stop it, since a node that returns with the lost view would then stop the rightful one.

**Test.** `TestANodeOfALostHistoryStopsIfAnotherHasItsID`.

**Cost.** Two fields of the handshake. Release 0.4.0 ignores them, and refuses no such node.

**What is left.** No recovery uses that folder, so choosing the first history does not bring back writes that only such nodes hold. `TestTwoHistoriesGiveNoTwoNodesOneID` is expected to fail.

**What failed.** [A patch](../attempts/a-leap-skips-node-ids.patch) has each leap skip 16 ids. The view lists every id, so each must have a state, and any but removed would be waited for.
On real nodes the ids then differed, but the first node was told that it had been removed, and to empty its folder. So its data was no more use than before, and each restart with a bare majority added 16 rows to `shoal.nodes`.
No fixed skip is enough either. Refusing joins until the silent voter is back or drained would keep three nodes from ever replacing one, as the drain needs the newcomer.
A whole fix needs ids that are not positions in a list, such as random ones. That was not built.
