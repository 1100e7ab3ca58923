# Lines that held up others were acknowledged, and expired at once

**Found by** a model that read [the fix that keeps them](deferred-lines-stopped-all-mqtt-messages.md).

**How it showed.** With a retention of an hour on `readings`, lines that waited for a plant's right were acknowledged, and an hour later nobody had them.

**Cause.** They are kept among that table's rejected readings. Stray lines are taken from their sender only by a table that keeps them for 30 days, and these did not ask.

**Fix.** `/destination` says whether the keeper's retention is shorter, by the same rule, which now looks at the rejected strings too. The lines then stay with the broker, and the log says what to set.

**Not chosen.** A later `received_at` would keep them for longer, but is false. A table of their own is a new feature.

**Cost.** Under so short a retention, such lines can again fill the broker's window.

**Test.** `TestLinesThatFillAWindowAreKeptOnceAndStillSavedWhenTheyCanBe`.
