# The console showed a reader other users' statements

**How it showed.** "Costliest queries" listed everyone's, without their literals, though the docs said that only an admin sees them. A review of the last release found it.

**Cause.** The overview did not know its caller's role.

**Fix.** Only an admin's overview has them.

**Test.** `TestOnlyAnAdminSeesOthersStatements`.

**Cost.** A reader's page has no such list.
