# A rejected text stayed in its sensor's dictionary after it was deleted

**Found by** a model that tested the erasing of deleted values.

**How it showed.** One request had two texts for one sensor and time, so the second was rejected. After a `DELETE` from `rejected_text_readings`, Pebble's tables kept it,
while a text that had been rejected in a request of its own left them. No query showed it.

**Cause.** A range gives codes to all of a run's texts from the first new time on, and only then skips those whose times repeat. The sensor has had no deletion, so no search finds the unused text.

**Fix.** A write that is to be stored gives such a reading the text of the one before it. The range skips it as before, and the comparison and the rejection that follow carry its own text.

**Not chosen.** Skipping it in the range would change which codes an existing command gives out, so replicas of two releases would differ.

**Test.** `TestATextThatConflictsWithinItsWriteEntersNoDictionary`.

**Cost.** No format changes. Such a text that is stored already stays until its sensor's next deletion.
