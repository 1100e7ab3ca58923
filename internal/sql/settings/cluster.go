package settings

import (
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/system/objects"
	"shoal/internal/values/catalog"
)

// ClusterPrefix starts the name of every cluster setting.
const ClusterPrefix = "shoal."

// ArchiveSetting names the bucket for old history.
const ArchiveSetting = "shoal.archive"

// BackupChanges says for how long every table keeps its changes for a backup that follows.
const BackupChanges = "shoal.backup_changes"

const (
	maxLead = 500 * time.Millisecond
	century = 100 * longestYear * 24 * time.Hour
)

// Cluster yields the name and value of each cluster setting.
func Cluster(c *catalog.Catalog) iter.Seq2[string, string] {
	s := c.Settings
	return func(yield func(name, value string) bool) {
		_ = yield(ArchiveSetting, s.Archive) && yield("shoal.audit_retention", formatDuration(s.AuditPeriod())) &&
			yield(BackupChanges, formatDuration(s.BackupChanges)) && yield("shoal.balancing", onOff(s.Balancing)) &&
			yield(Buckets, FormatNames(s.Buckets)) && yield(DatabaseAliases, FormatNames(s.DatabaseAliases)) && yield("shoal.lead", formatDuration(s.Lead)) &&
			yield("shoal.max_future", formatDuration(s.MaxFuture)) && yield("shoal.repair_rate", fmt.Sprint(s.RepairBytes()>>20, "MiB")) &&
			yield(RetentionSetting, formatDuration(readingsRetention(c)))
	}
}

// GetCluster returns the value of a cluster setting.
func GetCluster(c *catalog.Catalog, name string) (value string, ok bool) {
	for candidate, value := range Cluster(c) {
		if candidate == name {
			return value, true
		}
	}
	return "", false
}

// AlterSystem carries out ALTER SYSTEM, at a cluster time in Unix microseconds.
func AlterSystem(c *catalog.Catalog, node *pg.VariableSetStmt, now int64) (err error) {
	s := &c.Settings
	name, value := strings.ToLower(node.Name), Text(node)
	switch node.Kind {
	case pg.VariableSetKind_VAR_RESET_ALL:
		*s = catalog.DefaultSettings()
		return setReadingsRetention(c, "0", now)
	case pg.VariableSetKind_VAR_SET_VALUE:
	default:
		value, _ = GetCluster(catalog.New(), name)
	}
	switch name {
	case ArchiveSetting:
		if value != "" {
			_, _, err = objects.SplitAddress(value)
		}
		c.SetArchive(strings.Clone(strings.TrimRight(value, "/")))
	case "shoal.audit_retention":
		if s.AuditRetention, err = ParseRetention(name, value); err != nil {
			return err
		} else if s.AuditRetention == 0 {
			s.AuditRetention = century
		}
	case BackupChanges:
		if s.BackupChanges, err = ParseRetention(name, value); err != nil || s.BackupChanges == 0 {
			return err
		}
		return c.CheckV7("a backup that follows")
	case "shoal.balancing":
		s.Balancing, err = parseFlag(value)
	case Buckets, DatabaseAliases:
		return setNames(c, name, value)
	case "shoal.lead":
		s.Lead, err = parseDuration(value, "ms", 0, maxLead)
	case "shoal.max_future":
		s.MaxFuture, err = parseDuration(value, "", 0, century)
	case "shoal.repair_rate":
		s.RepairRate, err = parseRate(value)
	case RetentionSetting:
		return setReadingsRetention(c, value, now)
	default:
		return AlterTimeouts(&s.Timeouts, node)
	}
	if err != nil {
		return explain(name, err)
	}
	return nil
}

// parseRate returns whole MiB, in bytes.
func parseRate(value string) (int64, error) {
	bytes, err := humanize.ParseBytes(strings.TrimSuffix(value, "/s"))
	if err != nil || bytes < 1e6 || bytes > 1<<40 {
		return 0, errors.New("give the bytes for each second, from '1MiB' to '1TiB'")
	}
	return int64(bytes+1<<19) >> 20 << 20, nil
}
