# Misplaced secrets stayed in the audit log

**Found by** a model that tested the fixes of access.

**How it showed.** A token's secret was sent as a user's name, and given to `shoal.drop_token`. A bucket's address had its keys. Each failed, and was logged whole.

**Cause.** Nothing looked for secrets there.

**Fix.** An entry loses any word whose hash is a token's, and the user and password of an address. `pg_stat_activity`, and a node's own line about a failed SQL login, can still show a misplaced token.

**Tests.** `TestTheAuditLogKeepsNoMisplacedSecret`.

**Cost.** None that was measured.
