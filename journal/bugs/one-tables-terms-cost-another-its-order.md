# One table's terms cost another its order

**How it showed.** Two tables had a `reorder_window`, and one stored late readings. Six overlapping posts to the other each repeated a reading. When a post to the first fell due with them,
nine of their twelve new readings were rejected as late. That happened in 20 of 40 tries, and in none after the fix. The code was the same in 0.5.0.

**Cause.** That of [the tagged posts](tagged-posts-lost-their-order-in-a-window.md): all that is due in a range became one command, with the strictest terms.

**Fix.** Writes that are `Unchecked` go in a command of their own, unless they share a sensor with the others.

**Not changed.** A request that writes both kinds of table is `Unchecked` as a whole. If its device has a late reading, its readings and those that share its sensors still lose their places.
Of six overlapping posts, three with a late reading for the other table, nine of twelve good readings were rejected. A device's readings must appear together, and a window cannot merge a backfill.

| Option | Verdict |
| --- | --- |
| Send such a request with the usual terms, and backfill what is skipped ([patch](../attempts/late-readings-after-the-window.patch)) | All twelve are saved. But the late readings appear after the device's others, so a query can see part of a request. A rejection is at least explicit |
| Merge checked backfills in the window, and hold a device only for the tables that store late readings | It would keep both. Not built: it needs new terms in the log, and the merging of what each write has checked |

**Test.** `TestATableThatStoresLateReadingsLendsItsTermsToNoOther`.
