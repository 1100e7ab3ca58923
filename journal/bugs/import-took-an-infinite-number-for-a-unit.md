# An import took an infinite number for a unit

**Found by** a model that tested the fixes to imports.

**How it showed.** A first row `,Infinity` was left out as a row of units, with exit code 0. Above the header, a row with a time and `Infinity` was left out as a title.

**Cause.** Both checks asked whether a cell is a finite number.

**Fix.** They count infinite ones too, so the file is refused as it is for `,1.5`, and the message names `--skip-bad-rows` or `--header-line`.
A first row `,1.5 bar` with no time still passes for units, with a note. It has the shape of real ones, such as `0.1 bar` and `1/min`.

**Test.** `TestAnInfiniteNumberIsNeitherAUnitNorATitle`.

**Cost.** A row of units that has the word `inf` needs `--skip-bad-rows`.
