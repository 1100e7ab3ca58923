package types

import (
	"sort"
	"time"
)

// period is the instants from since to until, in which a zone has one offset.
type period struct{ offset, since, until int64 }

// listPeriods returns those of the hundred years from 1970. Package time parses a zone's yearly rule anew for each instant.
func (z *Zone) listPeriods() []period {
	const end = 36525 * Day
	offset, since := z.PeriodStart(0)
	all := []period{{offset, since, -1}}
	for at := int64(0); at < end; at = min(all[len(all)-1].until, end) + 1 {
		offset, until := z.Period(at)
		if offset != all[len(all)-1].offset {
			all = append(all, period{offset: offset, since: at})
		}
		all[len(all)-1].until = until
	}
	return all
}

// listedAt returns the one of z.periods that holds an instant, or nil.
func (z *Zone) listedAt(instant int64) *period {
	i := sort.Search(len(z.periods), func(i int) bool { return z.periods[i].until >= instant })
	if i == len(z.periods) || instant < z.periods[i].since {
		return nil
	}
	return &z.periods[i]
}

// Offset returns how many microseconds z is east of UTC at a finite instant.
func (z *Zone) Offset(instant int64) int64 {
	if offset, ok := z.Fixed(); ok {
		return offset
	}
	if p := z.listedAt(instant); p != nil {
		return p.offset
	}
	for at := time.UnixMicro(instant).In(z.location); ; {
		abbreviation, seconds := at.Zone()
		if z.abbreviation == "" || z.abbreviation == abbreviation {
			return int64(seconds) * Second
		}
		start, _ := at.ZoneBounds()
		if start.IsZero() {
			return z.offset
		}
		at = start.Add(-time.Second)
	}
}

// Period returns z's offset at an instant, and a last instant up to which it holds.
func (z *Zone) Period(instant int64) (offset, until int64) {
	offset, fixed := z.Fixed()
	if fixed {
		return offset, Infinity
	}
	if p := z.listedAt(instant); p != nil {
		return p.offset, p.until
	}
	_, end := time.UnixMicro(instant).In(z.location).ZoneBounds()
	if end.IsZero() || instant >= endDate*Day {
		return z.Offset(instant), Infinity
	}
	// Where a zone's rule repeats yearly, ZoneBounds ends a leap year a day early.
	until = end.UnixMicro() - 1
	if until < instant {
		until += Day
	}
	return z.Offset(instant), until
}

// PeriodStart returns z's offset at an instant, and a first instant since which it holds.
func (z *Zone) PeriodStart(instant int64) (offset, since int64) {
	offset, fixed := z.Fixed()
	if fixed {
		return offset, MinusInfinity
	}
	if p := z.listedAt(instant); p != nil {
		return p.offset, p.since
	}
	start, _ := time.UnixMicro(instant).In(z.location).ZoneBounds()
	if start.IsZero() || instant >= endDate*Day {
		return z.Offset(instant), MinusInfinity
	}
	offset, since = z.Offset(instant), start.UnixMicro()
	if z.Offset(since) != offset {
		// Just after a zone adopts a yearly rule, ZoneBounds applies it to the time before as well.
		since += Second * int64(sort.Search(int((instant-since)/Second), func(i int) bool { return z.Offset(since+int64(i)*Second) == offset }))
	}
	return offset, since
}
