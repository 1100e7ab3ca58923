# An import took a reading with no time for units

**How it showed.** A first row such as `,mode,Auto` was left out with exit code 0. One line further down, it refused the file.

**Found by** a model that tested imports and exports of files.

**Cause.** Any row with no number above the first time was taken for units.

**Fix.** The rows of units are judged once the sensors are known. One of which something would be saved if it had a time is data, unless it has a label in place of the time, or a unit and a word above a sensor of numbers. Parquet has no units.

**What failed.** Asking only whether the row names a sensor of the rows below would miss wide files, and a sensor with no other row.

**Test.** `TestAReadingWithNoTimeIsNotTakenForUnits`.

**Cost.** Unlabelled units above sensors of text alone now refuse the file.
