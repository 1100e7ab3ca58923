# A power cut could take a new cluster's whole folder

**How it showed.** On a test file system that loses every name that was not synced, the folder of `shoal local` was gone. It survived on ext4, XFS and Btrfs.

**Found by** a model that tested failing disks.

**Cause.** `shoal local` and `shoal init` did not sync the names of the folders that they made, and a node synced only the last of its path.

**Fix.** They use `durable.MakeDirs`, which backups had for themselves.

**Tests.** `TestNewFoldersOutlastACrash`, of that function. No test cuts the power under the commands.

**What failed.** Nothing else was tried.

**Cost.** One sync for each new folder.
