# A reading with a unit and no time was taken for the units

**Found by** a model that tested imports.

**How it showed.** A first row `,1.5 bar` was left out with a note, and the import exited with 0.

**Cause.** Only a plain number showed that a row below the header was no row of units.

**Fix.** So does a number with a unit, apart from units such as `1/min`. The file is then refused for the row's missing time.

**Tests.** `TestAReadingWithNoTimeIsNotTakenForUnits`.

**Cost.** A scale such as `1000 rpm` needs a label such as `Unit` in place of the time, or `--skip-bad-rows`.
