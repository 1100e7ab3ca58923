# The SQL box dropped warnings, so a partial answer looked complete

**How it showed.** With a node paused, `pg_stat_activity` lacked its sessions, and only psql printed the warning. An error's detail and hint were lost too. A review of the last release found it.

**Cause.** The console's sink ignored notices.

**Fix.** Each statement shows its notices and warnings, up to 100, and its error's detail and hint.

**Test.** `TestSQLBoxShowsAllThatHappened`.

**Cost.** None.
