package settings

import (
	"iter"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/catalog"
	"shoal/internal/sqlstate"
)

// ClusterPrefix starts the name of every cluster setting.
const ClusterPrefix = "shoal."

const (
	maxLead      = 500 * time.Millisecond
	minRetention = time.Second
	century      = 36525 * 24 * time.Hour
)

// Cluster yields the name and value of each cluster setting.
func Cluster(s catalog.Settings) iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		_ = yield("shoal.balancing", onOff(s.Balancing)) && yield("shoal.lead", formatDuration(s.Lead)) &&
			yield("shoal.max_future", formatDuration(s.MaxFuture)) && yield("shoal.retention", formatDuration(s.Retention))
	}
}

// GetCluster returns the value of a cluster setting.
func GetCluster(s catalog.Settings, name string) (value string, ok bool) {
	for candidate, value := range Cluster(s) {
		if candidate == name {
			return value, true
		}
	}
	return "", false
}

// AlterSystem carries out ALTER SYSTEM, at a cluster time in Unix microseconds.
func AlterSystem(s *catalog.Settings, node *pg.VariableSetStmt, now int64) (err error) {
	defer func(expired int64) { s.Expired = expired }(s.Cutoff(now))
	name, value := strings.ToLower(node.Name), Text(node)
	switch node.Kind {
	case pg.VariableSetKind_VAR_RESET_ALL:
		*s = catalog.DefaultSettings()
		return nil
	case pg.VariableSetKind_VAR_SET_VALUE:
	default:
		value, _ = GetCluster(catalog.DefaultSettings(), name)
	}
	switch name {
	case "shoal.balancing":
		s.Balancing, err = parseFlag(value)
	case "shoal.lead":
		s.Lead, err = parseDuration(value, "ms", 0, maxLead)
	case "shoal.max_future":
		s.MaxFuture, err = parseDuration(value, "", 0, century)
	case "shoal.retention":
		// Data is lost if "30" was meant as days, so a unit is required.
		s.Retention, err = parseDuration(value, "", minRetention, century)
	default:
		if _, known := parameters[name]; known {
			return sqlstate.NotSupported("ALTER SYSTEM for the session parameter %s", name)
		}
		return ErrUnknown(name)
	}
	if err != nil {
		return explain(name, err)
	}
	return nil
}
