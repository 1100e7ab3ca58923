# An import refused a scaled unit

**Found by** a model that tested the fixes for clients.

**How it showed.** The units `,0.1 mm,bar` counted as a reading with no time. Release 0.4.0 loaded the file.

**Cause.** One quantity decided it, whatever stood beside it.

**Fix.** A quantity counts as a text does, so a plain unit over numbers shows that the row is units.

**Tests.** `TestAReadingWithNoTimeIsNotTakenForUnits`.

**Cost.** None.
