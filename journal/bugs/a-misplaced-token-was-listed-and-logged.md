# A misplaced token was listed and logged

**Found by** a model that tested access, from the code.

**How it showed.** A token that was given in place of its name showed in `pg_stat_activity` and among the statements' shapes. One given as a user's name went to the node's log.

**Cause.** Only the audit log looked for tokens. It missed the first admin's, which is in capitals, as the new test showed.

**Fix.** Those places leave out any word with the length and letters of a generated secret, which also covers generated passwords.

**Tests.** `TestAMisplacedTokenIsNeitherObservedNorListed` and `TestAFailedLoginLogsNoToken`.

**Cost.** A name of exactly 26 such letters shows there as dots. The audit log still goes by the catalog, so that nobody can hide a name in it.
