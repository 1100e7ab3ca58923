# A regclass in a view did not follow a renaming

**How it showed.** A view with `attrelid = 'a'::regclass` failed after `a` was renamed, and showed another table's columns once one took the name.

**Found by** a model that checked a record of requests against the promises.

**Cause.** Views are kept as text, and a renaming rewrote only what `FROM` names.

**Fix.** A renaming of a table or view binds every view, and rewrites the literals that are read as `regclass` or `regclass[]`. Nothing new is stored, so views of earlier releases follow too.

**Test.** `TestARegclassInAViewFollowsARenaming`.

**What failed on the way.** Always writing the schema changed the text of a `regclass[]`, so it is written only where a system table has the name.

**Cost.** A renaming takes time for each view. Such a literal still does not stop a `DROP`.
