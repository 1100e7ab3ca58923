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
