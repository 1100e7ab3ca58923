package importer

import (
	"slices"
	"strings"

	"shoal/internal/values/catalog"
	"shoal/internal/values/quality"
)

// A status must not pass for that of another row's value. The cluster checks it against the stored values, and this against those of the files.

// valuesOf returns the series of texts and of numbers that a key of statuses speaks of, as far as the files have them.
func (im *Importer) valuesOf(statuses string) (all []*series) {
	values := strings.TrimSuffix(strings.TrimPrefix(statuses, statusesKind), quality.Suffix+separator) + separator
	for _, key := range slices.Compact([]string{values, strings.TrimPrefix(values, catalog.TextPrefix)}) {
		if s := im.series[readingsKind+key]; s != nil {
			all = append(all, s)
		}
	}
	return all
}

// bareTimes returns, in order, the times at which the files' first sound value of a sensor has no status. It takes the key of its statuses.
func (im *Importer) bareTimes(statuses string) (times []int64, _ error) {
	for _, s := range im.valuesOf(statuses) {
		if !s.hasBare {
			continue
		}
		var last *int64
		err := im.visit(s, func(records []record) error {
			for _, r := range records {
				if !strings.HasPrefix(r.value, separator) || last != nil && *last == r.at {
					continue
				}
				if last = &r.at; !r.hasStatus {
					times = append(times, r.at)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(times)
	return times, nil
}
