# Trying storage as a newcomer

Seven clients kept an exact model of their own lines on four real nodes, with `--seal-soon`. They appended, wrote late, overwrote, backfilled and deleted, by time and by value, in numbers and texts.
After each change they compared one of nine kinds of query with the model, some in an older snapshot. Meanwhile ranges split, merged and moved, and one node or all were killed.
Three runs used a build with snapshots, checkpoints and deletions remembered for 4 s, and a retention that shrank. Five runs made about 175,000 comparisons.

## Deleted readings came back

After 15 minutes, seven readings returned on every node, over two minutes after their `DELETE`. A segment that claimed to be purged up to 750512 still had readings whose tombstone had the stamp 718360.

Each replica joins old tombstones at its own horizon, and gave them all the newest of their stamps. So one leader could see that tombstone as 766678, and rightly keep its readings in a merge.
The next leader still had 718360, took the segment for clean, and dropped the tombstone as it flattened. `TestDeletedReadingsStayGoneIfOneReplicaMergesAndAnotherFlattens` repeats that.

| Option | Verdict |
| --- | --- |
| Join at the same stamp on all replicas | Open snapshots differ between them |
| Purge up to the writer's own horizon | That horizon stands still once its range has been merged, while the rows go on changing |
| Claim less when a stamp may have been raised | The same file would be written again and again |
| **Flatten only over segments that were purged after the sensor's last deletion** | Chosen. All replicas agree on that stamp, and it also covers files that were already written |

Joining now also keeps separate stamps for stretches that do not touch. Before, each deletion had every segment under an older one written again.
In a sensor with no further layer, the same disagreement can still leave deleted readings on disk, hidden, until a later deletion or merge.

The random histories had never joined a tombstone, since they last far fewer stamps than a deletion is remembered for. One variant now leaps that far.

## What held

- There was no other wrong answer, and no snapshot ended early.
- Half a million interleaved late readings took 1.3 s, and overwriting them 2.3 s, on a crowded machine. Sums stayed at 10 ms, also with 600 layers in one sensor.
- 100,000 sensors with names of their own left memory, took late readings and deletions, and survived a kill of all nodes.

## What is slow

| Case | Figure |
| --- | --- |
| A chart by the minute over 11 days, of a line whose devices' readings in memory lie days apart | 200 to 370 ms for 66 rows, where a month by the day takes 2. It grows with the empty buckets, and reached 7 s under load |
| A query with no window for one sensor name, beside those 100,000 idle sensors | 100 to 500 ms, where it took 10 before they left memory |
| A flattening that starts below the stamp of another range's on the same node | It is put off with "the snapshot is older than the replica keeps", until its own stamp has risen |
