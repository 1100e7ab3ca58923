package catalog

import "slices"

// rememberedBackups bounds BackupTimes.
const rememberedBackups = 32

// NoteBackup remembers one by the time of its snapshot, in Unix microseconds.
func (c *Catalog) NoteBackup(at int64) {
	all := append(slices.Clip(c.BackupTimes), at)
	slices.Sort(all)
	c.BackupTimes = all[max(0, len(all)-rememberedBackups):]
}

// MayOwnBackup reports false if a backup was noted by some other copy of the cluster, and not by this one.
func (c *Catalog) MayOwnBackup(at int64) bool {
	return slices.Contains(c.BackupTimes, at) || len(c.BackupTimes) == rememberedBackups && at < c.BackupTimes[0]
}
