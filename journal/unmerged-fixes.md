# Two fixes that were not merged

Both bugs were ended in other ways in 0.6.0: by [the migration](one-migration.md), and by a step of finalizing.

[One patch](attempts/late-repeats-and-recovery-after-finalizing.patch) has both, and a test for the overwritten text that a restored cluster keeps.

| Bug | The patch | On real nodes | Why it waits |
| --- | --- | --- | --- |
| A write takes history that 0.4.0 gave up for repeats | Rejects such readings as `late`, and reads no bucket for a mere repeat | All 20,000 were rejected in three runs, where 15,904 had been called saved | A repeat that a segment in a bucket spans is again acknowledged unchecked |
| A roll-up lacks buckets after a recovery before finalizing | Recovers the meta range, and then demands finalizing | The count was right in three runs | It replaces two tests, which nobody else has checked. An order that a node of 0.4.0 takes is untested |

Neither has had the whole test suite or a second reader.
