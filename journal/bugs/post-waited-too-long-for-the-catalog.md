# A post waited over 2 s for the catalog

**How it showed.** Found by the check of the promises. A node with a slow link had just restarted while the catalog kept changing, and refused posts after up to 2.55 s.

**Cause.** The snapshot that a post is judged by was taken outside the request's deadline, so each of its steps had one of its own.

**Fix.** They share one. The same scene is refused within 1.85 s.

**Tests.** `TestTheStepsOfAWritesFirstSnapshotShareOneDeadline`.

**Cost.** None.
