# A file with a damaged inode could not be set aside

**Found by** a model that tested disks, by reading.

**How it showed.** A node with both identities damaged never joined as a new one.

**Cause.** Such a name cannot be renamed.

**Fix.** It stays, and its detour says that the file is absent. Discarding replicas passes over it too. A folder with a damaged inode gets an error that says what to do.

**Test.** `TestANodeWithDamagedInodesOfBothIdentitiesJoinsAsANewOne`.
