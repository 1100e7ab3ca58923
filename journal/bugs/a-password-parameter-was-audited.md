# A password that was sent as a parameter stayed in the audit log

**Found by** a model that tested access.

**How it showed.** `ALTER USER grafana PASSWORD $1` failed, and its entry had the parameter's value. `DROP USER password_bot` was cut at those letters.

**Cause.** The text was searched for the word, and only if the statement had no parameters.

**Fix.** The parsed statement says whether it sets a password, and where. Such an entry ends there, and has no parameters. Hashes of tokens now leave the log as verifiers did, and both leave `pg_stat_activity`. That view, and a denial, still go by the word, since their text may not parse.

**Tests.** `TestTheAuditLogKeepsNoSecretAndHidesNothingElse`.

**Cost.** None that was measured.
