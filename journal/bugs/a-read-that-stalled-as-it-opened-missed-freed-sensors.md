# A read that stalled as it opened missed freed sensors

**Found by** `TestReadersRaceTheFreeingOfSensorsAndDevices`, which failed once in CI, and twice more in a loop. No client was seen to meet it.

**Cause.** A read checks its stamp against the range's floor, and then loads the range's contents. Between the two, the range could pass that stamp, free a sensor, and drop its note of that freeing.
The read then lacked the sensor's readings, with no error. A sleep of 30 ms there made that test fail each time. On a node, the stall must last until the stamp is forgotten and more has been freed.

**Fix.** The contents say from which stamp on their notes are whole, and an older read is refused as too old.

**Test.** `TestAReadThatStallsAsItOpensMissesNoFreedSensor`. The racing test is unchanged, and passed 420 times in that loop.

**Cost.** One comparison for each read of a range.

## Another failure of that run

`TestASeedPassesOnTheAddressesThatItHasLearned` greeted a seed from its second node before the seed had noted the first one's address. A real node greets again while a dial fails, and the test does not.
It now waits for that note, and asks the same as before.
