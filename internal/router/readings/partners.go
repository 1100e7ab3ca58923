package readings

import (
	"context"
	"slices"
	"sort"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

// A backfill's values may be older than their statuses, and the other way round, since it has compared the two at its check.
// Its command says how far each such partner then reached. The range holds a device whose partner may have gained one of the times since.

// partners are in the order of their devices.
type partners []command.Partner

func (all partners) within(span keys.Span) partners {
	from := func(key keys.Key) int { return sort.Search(len(all), func(i int) bool { return all[i].Device >= key }) }
	return all[from(span.Start):from(span.End)]
}

func (all partners) size() (size int) {
	for i := range all {
		size += len(all[i].Device) + len(all[i].Sensor) + tombstoneBytes
	}
	return size
}

// findPartners returns those of a round's readings that reach to any of their times at its check.
func (s *readingStream) findPartners(ctx context.Context, b *backfills) (found partners, _ error) {
	var asked []backend.Reading
	for _, sorted := range [...][]backend.Reading{b.late, b.ahead} {
		for length := 0; len(sorted) > 0 && len(b.statuses) > 0; sorted = sorted[length:] {
			length = sensorLength(sorted)
			for _, partner := range partnersOf(&sorted[0], b.statuses) {
				for i := range length {
					partner.Time = sorted[i].Time
					asked = append(asked, partner)
				}
			}
		}
	}
	sortForAppend(asked)
	asked = slices.CompactFunc(asked, func(a, b backend.Reading) bool { return sameMoment(&a, &b) })
	verdicts, err := s.checkVacant(ctx, b.terms, asked)
	for i, v := range verdicts {
		if isLast := i+1 == len(asked) || verdicts[i+1] == vacant || !sameSensor(&asked[i], &asked[i+1]); v != vacant && isLast {
			found = append(found, command.Partner{Device: asked[i].Device, Table: asked[i].Table, Sensor: asked[i].Sensor, Through: asked[i].Time})
		}
	}
	return found, err
}

// partnersOf returns where a reading's statuses are kept, or the values that it speaks of.
func partnersOf(r *backend.Reading, tables []command.StatusTable) (all []backend.Reading) {
	owner, isStatus := strings.CutSuffix(r.Sensor, quality.Suffix)
	for _, pair := range tables {
		if pair.Values == r.Table {
			all = append(all, backend.Reading{Device: r.Device, Table: pair.Statuses, Sensor: r.Sensor + quality.Suffix, Detail: anyText})
		}
		if value := (backend.Reading{Device: r.Device, Table: pair.Values, Sensor: owner}); pair.Statuses == r.Table && isStatus {
			if pair.Values == pair.Statuses {
				value.Detail = anyText
			}
			all = append(all, value)
		}
	}
	return all
}
