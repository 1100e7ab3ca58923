# A deleted text stayed in the dictionary of other readings

**Found by** the model that made deleted readings leave the disk.

**How it showed.** No query showed the text, but Pebble's files kept it while any other reading used its dictionary.

**Cause.** Only whole dictionaries were freed.

**Fix.** Two commands empty the text in place. One would not do: a write can use a code of the newest dictionary again between the leader's search and its command, and applying a command cannot read history.
So a Withdraw closes that dictionary, the leader searches again, and a Redact follows. A sensor's codes start again once it is freed whole, so a Redact is void after any further correction.
Readers share a cache of dictionaries, so one that meets an empty text checks that its snapshot still holds.

**Test.** `TestADeletedTextLeavesTheDictionaryOfOtherReadings`, and four tests of races beside it. The random histories of texts write between the two commands, and the harness that cuts the power sends them.
The simulation's store has no dictionaries, so it does not.

**Cost.** It needs cluster version 6. A deletion can have a sensor's whole history read twice, also from a bucket, and a new leader searches every text sensor that has had one. Searches rest for twenty times as long as they take, up to ten minutes.
A sensor that is corrected during every search kept its deleted texts, until [a later fix](a-corrected-sensor-kept-its-deleted-texts.md).
