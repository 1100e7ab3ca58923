# On a node with no room, one bad reading of a new device got 503 for ever

**How it showed.** A node was at half its memory budget. A post held known sensors, and one reading of a new device that was marked as bad. It got 503
at every try, so Telegraf sent that batch again and again, and nothing after it.

**Found by** a review of the last release.

**Cause.** A leader takes new sensors out of a write, but refused a whole `Reject` that named a new device. The HTTP port turns every error into 503.

**Fix.** A `Reject` is filtered as a write is. Its readings of new devices come back as refused, and the post gets the usual 400 that counts them. That
holds for every reason: bad, future, expired and inexact. Staged chunks of long texts are filtered too.

**Test.** `TestANodeWithNoRoomAnswersEveryPostForGood`.

**On the way.** Turning the refusal into rejections in the router would have dropped the known devices' rejected readings in the same command.

**Cost.** Such a reading is kept nowhere, as the reply says.
