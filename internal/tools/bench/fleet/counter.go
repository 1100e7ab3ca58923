package fleet

// Counter is Series.Count for one sensor of any of a line's devices, in one window. It divides only once for them all.
type Counter struct {
	fleet        *Fleet
	series       Series
	sensor       int
	after, until instant
	// plain says that every slot has a reading, and that the window is not empty.
	plain bool
}

// instant is a time, with its slot in a series that has the earliest start, and how far into that slot it is.
type instant struct {
	Time
	slot int64
	into Time
}

// Counter returns one for the readings later than after and no later than until.
func (f *Fleet) Counter(line *Line, sensor int, after, until Time) Counter {
	s := f.Series(line, line.First, sensor)
	at := func(t Time) instant {
		elapsed := max(t, f.Origin) - f.Origin - Millisecond + s.step
		return instant{t, int64(elapsed/s.step) - 1, elapsed % s.step}
	}
	return Counter{f, s, sensor, at(after), at(until), s.stride == 1 && after < until}
}

// Count returns the number of a device's readings.
func (c *Counter) Count(device int) int64 {
	s := &c.series
	phase := s.phaseOf(c.fleet.keyOf(device, c.sensor))
	from, to := c.after.into-phase, c.until.into-phase
	// Only near a slot's start does the jitter matter.
	if c.plain && min(from+from>>63&s.step, to+to>>63&s.step) >= s.jitter {
		return c.until.slot - c.after.slot + int64(to>>63-from>>63)
	}
	return c.Series(device).Count(c.after.Time, c.until.Time)
}

// Series returns a device's, which is valid until the next call.
func (c *Counter) Series(device int) *Series {
	c.series.MoveTo(c.fleet, device, c.sensor)
	return &c.series
}
