# An import changes texts after a bare CR

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** In a CR LF file whose title has a bare CR, a quoted text's CR LF was saved as LF. Release 0.4.0 kept it.

**Cause.** The first line break decides that the file ends its lines in CR, and every break then becomes LF, in quotes too.

**Fix.** Such a file is refused, with the cause, unless at least half of its line breaks are bare CRs. To keep the quoted ones, that step would have to know the quotes before the delimiter is known.

**Tests.** `TestABareCRInATitleChangesNoText`, which was expected to fail.
