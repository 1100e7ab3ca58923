# An import trusted its temporary file

**How it showed.** In a test, a disk that gave back other bytes changed a saved text.

**Found by** the model that led the fixes, after the same fault in `COPY`.

**Cause.** Snappy's blocks have no checksum.

**Fix.** The importer uses `spool.File`, which checks every block.

**Test.** `TestWhatTheTemporaryFileChangedIsNotSaved`.

**Cost.** The connections take turns to read the file.
