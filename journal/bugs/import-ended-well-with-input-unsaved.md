# An import ended well although some input was not saved as written

**How it showed.** Line protocol with no time was saved at the time of the import, and again by each later one. A status that was rejected beside a saved reading was in no count. Lines that wait for their table were in none either, though in no release.

**Found by** the model that fixed imports, while it looked for more of the kind. A model that tested imports gave the lead on lines with no time.

**Cause.** The importer decoded lines by the rules for live data, and counted only readings and malformed lines.

**Fix.** A line with no time refuses the file. Rejected statuses and lines that wait for their table make the exit code 1.

**Test.** `TestAnImportIsNotCleanIfSomethingIsNotSaved`.

**Cost.** Lines with no time must be posted to `/write`.
