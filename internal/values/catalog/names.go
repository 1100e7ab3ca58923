package catalog

import (
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

// A cluster is one database. So a client that names another may be meant for another cluster, and is refused.
// Below cluster version 7 no name can be stored, and all are taken.

const (
	// MaxNames bounds each list of names.
	MaxNames = 1000
	// MaxListedBytes bounds each name in it.
	MaxListedBytes = 255
	// AnyName stands for all in such a list.
	AnyName = "*"
	// bucketsOpenFor is how long an upgraded cluster has to hear from its senders, whose names no earlier release kept.
	bucketsOpenFor = 7 * 24 * time.Hour
)

func (c *Catalog) lists(names []string, name string) bool {
	return c.ClusterVersion < version.V7 || slices.Contains(names, name) || slices.Contains(names, AnyName)
}

// TakesDatabase reports whether a login may name the database so, though that is none of its own names.
func (c *Catalog) TakesDatabase(name string) bool { return c.lists(c.Settings.DatabaseAliases, name) }

// BucketName returns a name as it is listed: as a line of UTF-8, and without the usual retention policy
// of InfluxDB 1, which clients of version 2 may add.
func BucketName(sent string) string {
	line := strings.Map(func(letter rune) rune { return max(letter, ' ') }, sent)
	return strings.TrimSpace(strings.TrimRight(strings.TrimSuffix(strings.TrimSuffix(line, "/autogen"), "/default"), "/"))
}

// TakesBucket reports whether a post may have a name, which may be empty.
func (c *Catalog) TakesBucket(name string) bool {
	return name == "" || c.lists(c.Settings.Buckets, name)
}

// LearnsBucket reports whether a post adds its name to the list, at a cluster time in Unix microseconds.
func (c *Catalog) LearnsBucket(name string, now int64) bool {
	s := &c.Settings
	return name != AnyName && len(name) <= MaxListedBytes && (len(s.Buckets) == 0 || now < s.BucketsOpenUntil && len(s.Buckets) < MaxNames)
}

// CheckV7 refuses what cannot be stored below cluster version 7.
func (c *Catalog) CheckV7(what string) error { return c.CheckVersion(version.V7, what) }

// CheckVersion is CheckV7 for any.
func (c *Catalog) CheckVersion(least version.Cluster, what string) error {
	if c.ClusterVersion >= least {
		return nil
	}
	return sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "%s works only after shoal upgrade finalize", what)
}

// KeepAccess comes with the raising of a cluster's version to 7. It lists what clients could do until then without that.
func (c *Catalog) KeepAccess(now int64) {
	c.Settings.BucketsOpenUntil = now + bucketsOpenFor.Microseconds()
	c.GrantOpenTables(c.Accounts())
}
