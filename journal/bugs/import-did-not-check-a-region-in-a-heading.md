# An import did not check a region in a heading

**Found by** a model that tested the fixes to imports.

**How it showed.** `Time (ET)` with `--time-zone Europe/Berlin` saved every time six hours off, with exit code 0.

**Cause.** ET is neither a zone's name nor an abbreviation that the database of zones has, so the heading seemed to name none.

**Fix.** ET, CT, MT and PT, and their words, stand for their zones, and are checked at each row like any other. A contradiction is refused, and names `--time-zone` and `--override-zone`. A heading never chooses the zone.
Refusing every unknown word in brackets was not chosen, since `Time (PLC)` and `Time (ISO)` name no zone. So a name that Shoal does not know is still not checked.

**Test.** `TestAHeadingsRegionIsCheckedInBothSeasons`.

**Cost.** A file in which `PT` means Portugal, or `MT` Arizona, needs `--override-zone`.
