# An import passed a damaged header of a page

**How it showed.** One flipped bit in the length of a page's levels moved values by a row, with exit code 0.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** No checksum covers a header, and the library fills up a short page. Its release 0.34.3 was tried, and still misread 4 flipped bits.

**Fix.** Each header is checked first: its levels end where it says, its nulls are those of its levels, plain values fit the page, and its counts and encoding agree with the footer. Of 73 files from DuckDB, pyarrow, polars and the library's own tests, the check refused only 4 that the library cannot decode.

**Test.** `TestADamagedHeaderOfAPageChangesNoValue`.

**Cost.** Pages are decoded twice; the time was not measured. No reader can see damage to the values of a file that has no checksums.
