# A lost state folder gave a sensor away

**How it showed.** `moteid` 1 had the sensor `temp`, and 2 was set aside. The container of `shoal mqtt` was replaced, 2 sent first, and its readings went on in 1's sensor.

**Cause.** The claim lasted only as long as the folder, and the readings as long as the cluster.

**Fix.** The cluster keeps the claims too, in a list for each table and limit to plants (`PUT /claims`, from version 7). A subscriber reads it at its start, and adds to it before it posts a reading that rests on a new claim.
The folder's claims are also kept for another cluster, which may be a restored copy.

| Option | Why not |
| --- | --- |
| Labels always join the name | It renames every sensor whose message has a constant `serial` |
| Read the stored label | An ingest token may not read, and OPC UA's and SenML's labels are not stored |
| Ask for each new device | Decoding would wait for the cluster, one device at a time |

A backup has the lists too, since a site can lose the folder and the cluster at once. Rows of that table can only be read by key, so one more list names them all.

**Tests.** `TestASensorKeepsItsDeviceWhenTheStateIsLost`, `TestARestoredClusterHasEveryClaim`.

**Cost.** One commit before a post that has a new labelled sensor, for each 1,024 claims.
