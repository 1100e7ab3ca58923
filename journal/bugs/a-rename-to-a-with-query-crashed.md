# A rename to the name of a view's WITH query crashed

**How it showed.** The statement gave `XX000` in place of its refusal, `2BP01`, if that query had fewer columns than the table. Nothing was changed.

**Found by** a model that tested the core, with random definitions against PostgreSQL.

**Cause.** The check that a view can follow a rename binds its new text, and took for granted that this has all its columns.

**Fix.** `expandView` fails if it has not, which the check turns into its refusal.

**Tests.** `TestScripts/shoal/altering.txt`.

**Cost.** None.
