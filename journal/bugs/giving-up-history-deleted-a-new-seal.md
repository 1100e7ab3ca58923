# Giving up history deleted what was sealed meanwhile

**Found by** a model that read the code for the mistake behind [voters-differed-once-at-a-seal.md](voters-differed-once-at-a-seal.md).

**How it showed.** In a test that seals 75 new readings while a range gives up a lost segment, none of them was left. No release had this code, and it was not shown on real nodes.

**Cause.** A range deletes each sensor's sealed readings after the last that its files still have. It took the files from a view, and the sealed times from the columns, which a seal raises under any view.

**Fix.** Before it proposes a line's deletions, the range checks that its segments are still the view's. If they are not, it goes on from that line in a new view. Flattening and sealing already had such a check.

**Tests.** `TestGivingUpHistoryKeepsWhatIsSealedMeanwhile`.

**Cost.** One line is read again for each seal or merge during a recovery.
