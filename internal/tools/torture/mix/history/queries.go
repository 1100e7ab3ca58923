package history

import (
	"shoal/internal/tools/torture/mix/fleet"
)

// A Query covers span devices around a random one. Shares are in percent.
type Query struct {
	Kind        string
	Span, Share int
	SQL         string
}

// The queries of the base load, each with a place for its filter.
const (
	groupSQL = `SELECT plant, line, device, sensor, count(*), max(value), sum(value)
		FROM readings WHERE %s GROUP BY plant, line, device, sensor`
	JoinSQL = `SELECT plant, line, device, r.sensor, count(*), max(r.value), sum(r.value), w.id, w.priority
		FROM readings r JOIN work_orders w USING (plant, line, device)
		WHERE %s GROUP BY plant, line, device, r.sensor, w.id, w.priority`
	TotalSQL = `SELECT count(*), sum(value) FROM readings WHERE %s`
	RawSQL   = `SELECT sensor, value FROM readings WHERE %s ORDER BY sensor, ts`
)

// Queries is the mix that the base load asks.
var Queries = []Query{
	{"device", 1, 25, groupSQL}, {"device-join", 1, 15, JoinSQL},
	{"line", fleet.PerLine, 20, groupSQL}, {"line-join", fleet.PerLine, 20, JoinSQL}, {"line-total", fleet.PerLine, 5, TotalSQL},
	{"fleet", fleet.Devices, 5, groupSQL}, {"fleet-join", fleet.Devices, 5, JoinSQL}, {"fleet-total", fleet.Devices, 5, TotalSQL},
}
