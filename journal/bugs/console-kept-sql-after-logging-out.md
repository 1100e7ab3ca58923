# After Log out, the next user saw the previous user's SQL

**How it showed.** An admin ran `CREATE USER x PASSWORD '...'` and logged out, and the next user found it in the SQL box. If the node hung, the whole page stayed on screen. A review of the last release found it.

**Cause.** Logging out relied on a reload, after which browsers restore form fields.

**Fix.** The page and its fields are wiped first, and also whenever the page is left. Fields have `autocomplete` off, and replies stay out of the browser's cache.

**Test.** `TestLogOutLeavesNothingEvenIfTheNodeHangs`.

**Cost.** A reload or the Back button loses the text in the SQL box.
