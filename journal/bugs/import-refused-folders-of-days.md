# An import refused folders of days

**How it showed.** Files under `ds=2024-03-13` or `year_month=2024-03` were refused, as were those under `plant=B` whose tags name the plant. Release 0.4.0 loaded them.

**Found by** a model that tested the fixes to the import.

**Cause.** Only a list of headings counted as parts of the time, and `--tag-pattern` was not asked.

**Fix.** A value that is a month or a day counts too, unless its heading is that of an identifier. Names that tags give are not lost.

**Test.** `TestAColumnThatOnlyFoldersNameIsNotLost`.

**Cost.** Folders such as `batch=1` and `batch=2` still need `--ignore`, as they may tell devices apart.
