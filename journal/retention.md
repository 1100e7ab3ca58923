# Retention with two cutoffs

**Problem.** One setting expired every table that had the shape of readings, so a table of calibrations was emptied. `'6M'` meant six minutes, and
resetting it brought nothing back, because the cutoff that hid readings was also the one that deleted them.

**Design.** Each table has a period and a committed freed cutoff. Hiding is computed, and deleting goes only by what is committed.

- *Freed as a function of time* (the old period until a date, then the new) needs no commits. But a node with an old catalog would go on deleting
  after the period had been raised, and only a delay would protect it. A committed number that never falls is safe in any copy of the catalog,
  and undoing races only with another edit of the catalog. It costs one edit for each sixteenth of the period.
- Retentions are in the catalog beside the tables, not in them, so such an edit leaves cached plans alone.
- Cutoffs used to travel in the router's request and be applied in storage. A list for all tables would grow with the catalog, so they now travel in a
  fragment's arguments, for the tables that it scans. Storage only refuses a window that reaches below what it has freed. It used to clip that
  window silently, which was a wrong answer for a snapshot that had outlived the delay.

**Upgrading.** The old release deleted up to a cutoff that it never recorded, and replicas differed by a step. Simply lifting the retention from
other tables would have shown ragged remains. So an old catalog is read with the period *inherited*, and the first sweep commits the cutoff as freed.
Reading a catalog must not depend on the time or on which old version a node has, so the new text tables take ids derived from their owners'.

**Restores.** Extending the period by the backup's age would keep the disk bounded, but the readings would vanish a moment later. Leaving the
retention off and printing its statement is the only choice under which "restored 1001 readings" stays true.

**Freeing, by hand.** Three nodes held 24M expired readings in 115 MB. After two `free_expired` calls 8 s apart, two nodes had freed their share at 140 s and 220 s.
The third had not when the run ended at 240 s. A node takes one step at a time, each after its own delay, so two calls in a row can take twice as long as one.

## The rules in detail, as of 0.6.0

### Retention

The node that receives a query works out each table's [hidden cutoff](../docs/use/retention.md), and sends it with the fragments. Storage knows only the
freed cutoff, which the meta range's leader commits in steps of a sixteenth of the retention. A node deletes up to it 30 s or more later, each at its
own moment unless its disk is nearly full, so older snapshots keep their readings. One that is older still fails with `72000` if it reads that table: each range
remembers what a retention or a dropped table has taken, for as long as it keeps the stamps before that.

Expiry drops whole segments, and only small ones span over a sixteenth of the retention.

At each step, every range also forgets the sensors whose readings have all expired, and its expired dictionaries and rejected readings. It goes through about a thousand
devices a command, so that other writes do not wait. If such a sensor comes back, it is as new. The expired blocks of other sensors are hidden until they leave memory in the usual way.

A device with no rows goes with its last sensor. One whose rows are deleted goes once no snapshot can see them, if its range is being written.

### Freeing the disk

Pebble frees deleted keys only when it compacts them, which an idle node never does. So the store asks for that: at once for a dropped table or a range
that has left, and for deleted rows and dictionaries once they are an eighth of what a range holds of their table, or a sixty-fourth of the free disk, and otherwise a minute after a start and every 20 minutes from then on. Rows reach the disk with the range's next save.
It goes a few tables at a time, so that each piece makes room for the next.
The pass of every 20 minutes also erases deleted keys, which for a rejected reading hold its value. It compacts markers, undo records and tombstones, and has Pebble replace its manifest, which lists each table's first and last key.

A compaction that finds no room is put off for 15 s, and the disk counts as [full](../docs/operate/isolation.md#disk) meanwhile. A deleted rejected reading leaves its key behind until it is
compacted, so a leader expires at most a sixteenth of its free disk's worth of them every 5 s, and at least one device's.
