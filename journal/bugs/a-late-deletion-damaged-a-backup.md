# A deletion that reached the bucket late damaged a later backup

**How it showed.** A pruning's `DELETE` stalled and was repeated. The first request arrived after the next backup had stored a part of the same name.

**Found by** a model that tested freeing.

**Cause.** The pruning released its lock while a request was in doubt.

**Fix.** It leaves a lock for each such object, which lapses after ten minutes. A backup takes that object for absent, and waits for the lock only if it needs the name.

**Not chosen.** Keeping the whole lock would hold up every backup after any dropped connection. Names that never return would keep a new backup from mending a damaged object of older ones.

**Tests.** `TestABackupStoresNoObjectThatAPruningMayYetDelete`.

**Cost.** Such a backup waits for up to ten minutes. As with the other locks, a request must not be under way for longer than that.
