# An export outlived a revocation

**How it showed.** A user was limited to another plant ten rows into a `COPY TO`, and still got 500,000 rows of the forbidden one. `REVOKE read` did not end it either.

**Found by** a model that tested clients, imports and the console.

**Cause.** Rights were checked again for input and at each fetch, but not while one result streamed.

**Fix.** Each batch after the first checks the rights if the node's catalog is newer than the one last checked. The `RETURNING` of a saved change goes on, as it does after a cancel.

**Test.** `TestAnExportEndsWithItsRights`.

**Cost.** One comparison of versions for each batch. Rows that are already in the sockets still arrive.
