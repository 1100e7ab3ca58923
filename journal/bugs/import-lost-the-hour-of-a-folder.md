# An import lost the hour in a folder's name

**How it showed.** A file with only dates under `hour=10` was saved at midnight.

**Found by** a model that tested the fixes to the import.

**Cause.** Each reading was assumed to have its whole time.

**Fix.** A folder of the hour or minute refuses a file whose time lacks that part.

**Test.** `TestAColumnThatOnlyFoldersNameIsNotLost`.

**Cost.** Daily readings under such a folder need `--ignore hour`.
