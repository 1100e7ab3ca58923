# An import passed a heading that named another zone

**How it showed.** July's rows under `Time (UTC+1)` were an hour off with `--time-zone Europe/Berlin`. `UTC Time`, `Time (EST)` and a unit of `UTC` were not noticed at all.

**Found by** a model that tested imports and exports of files.

**Cause.** A heading passed if it fitted the zone in January or in July, whatever the rows' dates. Only one form of heading was known, and tables of rows had no check.

**Fix.** The reader of times holds what headings, units and Parquet's types say, and compares it with the zone at each time.

**Test.** `TestAHeadingsZoneIsCheckedAtEveryTime`.

**Cost.** People write `CET` over local times of summer too. Such a file now needs `--override-zone`, which exists so that it need not be edited.
