# Verifiers were in files that anyone could read

**How it showed.** In a data folder that an operator had made with the mode 0755, `meta` and `view` were 0644. They allow passwords to be guessed offline. A review of the last release found it.

**Cause.** Only a folder that the node made itself was closed, and files got the default mode.

**Fix.** The node sets its umask, and at each start closes the folder's entries that an earlier release left open.

**Test.** `TestOtherUsersCanReadNothingInADataFolder`.

**What was set aside.** Changing the mode of the files within the log would make them look restored, so only their folder is closed.

**Cost.** A program that copies the folder must run as its owner, or as root.
