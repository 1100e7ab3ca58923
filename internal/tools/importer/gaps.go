package importer

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"shoal/internal/values/quality"
)

// gapMark starts the key of a series of cells such as None, whose file did not show whether their sensor has words.
const gapMark = "?"

// settleGaps makes readings of those cells if all the sensor's others, in any file, are words. It leaves out the rest.
func (im *Importer) settleGaps() {
	leftOut := map[string]int{}
	for key, gaps := range im.series {
		if rest, found := strings.CutPrefix(key, gapMark+readingsKind); found {
			table, names, _ := strings.Cut(rest, separator)
			if words := im.series[readingsKind+rest]; words == nil || !words.hasSound || im.series[readingsKind+im.Options.Table+separator+names] != nil {
				for word, count := range gaps.gapWords {
					leftOut[word] += count
				}
				continue
			}
			sensor := strings.Split(names, separator)
			sensor[sensorColumn] = quality.Sensor(sensor[sensorColumn])
			im.keepGaps(readingsKind + rest)
			im.keepGaps(statusesKind + table + separator + strings.Join(sensor, separator))
		}
	}
	maps.DeleteFunc(im.series, func(key string, _ *series) bool { return strings.HasPrefix(key, gapMark) })
	for _, word := range slices.Sorted(maps.Keys(leftOut)) {
		im.report.Notes = append(im.report.Notes, fmt.Sprintf("left out %d cells that say %q", leftOut[word], word))
	}
}

// keepGaps adds to the series with a key what was held for it under gapMark.
func (im *Importer) keepGaps(key string) {
	gaps, s := im.series[gapMark+key], im.series[key]
	switch {
	case gaps == nil:
	case s == nil:
		gaps.key, im.series[key] = key, gaps
	default:
		s.spooled, s.data, s.hours, s.isUnordered = append(s.spooled, gaps.spooled...), append(s.data, gaps.data...), append(s.hours, gaps.hours...), true
		s.hasBare = s.hasBare || gaps.hasBare
	}
}
