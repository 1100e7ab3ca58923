# An import named the sensors from a title, and took the header for units

**How it showed.** `Time zone,UTC` above `Date/Time,Temp °C` gave a sensor `UTC`. Campbell's TOA5 files were refused. Both came with [the fix of headers](import-took-the-wrong-header.md).

**Found by** a tester, a model that wrote none of the code.

**Cause.** Any cell with `°` or `%` was a unit, and rows were set aside by such guesses before a rival was looked for.

**Fix.** A unit is a whole cell. A row is set aside only if it is recognised as a title, or as units, of another. Two that are left are a doubt, which `--header-line` settles.

**Test.** `TestTitlesAndUnitsNameNoSensor`.

**Cost.** An unknown title above an unknown heading for the times needs the flag.
