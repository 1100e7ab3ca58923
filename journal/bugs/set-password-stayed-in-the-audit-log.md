# The password of a failed SET PASSWORD stayed in the audit log

**Found by** a model that tested the fixes of access.

**How it showed.** `ALTER USER grafana SET PASSWORD = '...'` failed, and its entry had the whole text. Release 0.4.0 cut it.

**Cause.** The cut had come to go by the parsed statement, in which this is a setting.

**Fix.** A statement is also cut if its setting's name has the word.

**Tests.** `TestTheAuditLogKeepsNoMisplacedSecret`.

**Cost.** None that was measured.
