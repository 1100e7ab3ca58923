# An unknown word merged devices

**How it showed.** `{"Anlage": "Nord", "temp": 4}` and `{"Anlage": "Süd", "temp": 85}` on one topic became one sensor. So did a file whose column `Anlage` went 1, 2, 1, 2 beside alike values.

**Cause.** The vocabulary listed the words that may name a device, so every other word was trusted. No such list can be whole.

**Fix.** The lists are turned round. Text is a label unless its key or its value is known to be a state. Whole numbers that take turns refuse a file unless their heading is known to be a measurement's.
A missing word now costs a flag, which the message names, and no longer an answer. A full memory of labels also sets readings aside, where it let them pass.

**Options.** Making all text a label would set aside every message with `"mode": "auto"`. Comparing the readings' steadiness is one more guess, and fails for just these cases.

**What cannot be told.** A whole number under an unknown key, or in a column that keeps no turns, has the same bytes as a measurement or a state's code. It is a reading. So is a column that goes round beside nothing but others that do.

**Tests.** `TestTextUnderAnUnknownKeyMayTellDevicesApart`, `TestTurnsUnderAnUnknownHeadingAreInDoubtHoweverAlikeTheValuesAre`.
