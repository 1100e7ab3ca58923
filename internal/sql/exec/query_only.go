package exec

import (
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
)

// Devices are the only ones of a table whose rows a query's caller needs.
type Devices struct {
	Table catalog.TableID
	// Keys are in order.
	Keys []keys.Key
}

// within returns a span for each of the devices that lies in some ordered spans.
func (d *Devices) within(spans []keys.Span) (points []keys.Span) {
	for _, key := range d.Keys {
		for len(spans) > 0 && spans[0].End <= key {
			spans = spans[1:]
		}
		if len(spans) > 0 && spans[0].Contains(key) {
			points = append(points, keys.Point(key))
		}
	}
	return points
}
