# A mistyped measurement jammed its sender

**How it showed.** Over MQTT 3.1.1, 50 messages of the measurement `raedings` filled Mosquitto's window, and the sound message behind them was never saved. A gateway's post with such a line got 503 at every try.

**Found by** a model that tested the fixes to MQTT.

**Cause.** A missing table's lines were left with their sender for ever, and neither a broker nor Telegraf can set a line aside.

**Fix.** A node that has deferred a table's lines for 30 s keeps their readings in `rejected_readings`, as `stray`. They are replicated, backed up and unbounded like any rejected reading, and one `INSERT` moves them to their table.
The post is decoded a second time for them, so a sound post pays nothing. A reason is free text in the command, so no format changes.

**Not chosen.**
- `shoal.refused_lines`, which is a bounded log.
- The table's name in the reason. A rejected row's key is its device, sensor, time and value, so `flow value=0` and `power value=0` would be one row.
- Keeping them at once. A table that is being replaced would then lose its readings to another table.
- Timing one post's tries. Telegraf's batch changes once its buffer overflows.
- A file beside the subscriber. It is not replicated, and does nothing for other gateways.

**Test.** `TestLinesThatHaveWaitedInVainForTheirTableAreKeptAsRejected`, `TestAMistypedMeasurementStopsNoOtherMessage`, `TestEachAbsenceOfATableIsWaitedForOnce`, `TestJSONWaitsForItsTableHoweverLong`.

**Cost.** A sender can still be held up for 30 s by each new name, and again after its node restarts. Lines of a table that is missing for longer must be moved by hand.

**What stays.** Lines that lack a right or memory cannot be kept so: the first would write a forbidden plant's rows, and the second needs the memory that is lacking.
MQTT can only acknowledge a message, which drops it, or leave it in the window. So enough of those still stop the others, with nothing lost. `TestAMessageIsSavedBehindAnyAmountOfDeferredLines` shows it.
