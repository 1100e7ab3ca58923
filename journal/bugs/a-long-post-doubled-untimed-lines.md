# A post of over 64 MiB doubled its lines that had no timestamp

**Found by** the model that fixed [the same for shorter posts](a-forbidden-plant-doubled-untimed-lines.md), as what that left. The model that fixed this found three more orders of the lines.

**How it showed.** A post of 70 MiB to `/write` had a line with no timestamp and one of a forbidden plant. After two tries with 403 and one with the right, the first was stored three times.
That held whichever came first, with both in the last part, and for a missing table's line in the first part.

**Cause.** Each part of 64 MiB was judged and saved before the next was read. And a part was withheld only if nothing had been saved, though lines with timestamps can be sent again.

**Fix.** From the first part that may give a line the present time, parts wait in a temporary file until the last has been read. So a broken upload saves no such line either.
Once a post is known to stay with its sender, a part with such a line is withheld, with all that follow.

**Not chosen.** A 413 for every long post with no timestamps, which worked in 0.4.0. Keeping forbidden lines as rejected, which lets a sender store readings for a plant that it may not write.

**Test.** `TestALongPostThatItsSenderKeepsSavesNoLineWithoutATimestamp`.

**Cost.** A post of over 64 MiB is decoded once more. If it has such a line, it needs up to 1 GiB of disk for a while, and gets 503 from a node whose disk is full.
