# A new user saw the last statement of a dropped user of the same name

**Found by** a tester, a model that wrote none of the code.

**How it showed.** An admin left a session idle and was dropped. A new reader of that name saw its last statement in `pg_stat_activity`, and could end it. So could a token that was made again.

**Cause.** A session's owner was only a name.

**Fix.** It also has the user's id or the token's hash, as the check of a session's role already did.

**Test.** `TestANamesakeNeitherSeesNorEndsTheSessionsOfWhoWasDropped`.

**Cost.** The list of sessions that nodes send each other has two more fields.
