package exec

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// A replica remembers the parts that it has made of sealed readings, a period of time at a time. The view's own aggregate
// joins the pieces of a bucket. Periods start at a multiple of their length, so that a window which moves keeps most of its own.
var periodLengths = [...]int64{16 * 24 * hourMicros, 24 * hourMicros, 3 * hourMicros}

const (
	hourMicros = int64(time.Hour / time.Microsecond)
	// A period is remembered only if its parts take under mostPeriodBytes.
	mostPeriodBytes = 16 << 20
)

// rememberedParts is a period's rows of the live plan, as its pushes gave them. It is immutable once it is remembered.
type rememberedParts struct {
	pushes [][]*types.Vector
	bytes  int
}

func (p *rememberedParts) add(columns []*types.Vector, r rows) {
	const vectorBytes, valueBytes, stringBytes = 160, 8, 16
	own := make([]*types.Vector, len(columns))
	for i, v := range columns {
		own[i] = &types.Vector{Kind: v.Kind}
		column.Append(own[i], v, r.picked)
		p.bytes += vectorBytes + valueBytes*(cap(own[i].Ints)+cap(own[i].Floats)) + stringBytes*cap(own[i].Strings) + cap(own[i].Nulls)
	}
	// The plan may reuse the memory of its names.
	last := ""
	for i, name := range own[1].Strings {
		if name != last {
			last = strings.Clone(name)
		}
		own[1].Strings[i] = last
	}
	p.pushes = append(p.pushes, own)
}

// readLive returns the parts of the readings in a window.
func (s *rollupScan) readLive(window scan.Window) error {
	batch := s.x.replica.batch
	memo, canRemember := batch.(scan.Memo)
	// The live plan knows when a condition on the names may fail.
	if !canRemember || s.chooseSensors(slices.Clone(batch.Sensors(s.node.Source))) != nil {
		return s.runLive(window)
	}
	sensors, label := make([]int32, s.sensors.n), wire.AppendUint(nil, s.node.View)
	for i := range sensors {
		sensors[i] = s.sensors.at(i)
	}
	for _, state := range s.node.States {
		label = wire.AppendBytes(label, state.Name)
	}
	// The parts have these numbers.
	for _, device := range s.devices {
		label = wire.AppendUint(label, int(device))
	}
	sealed, err := memo.Sealed(s.node.Source, sensors, s.devices, window)
	if err != nil {
		return err
	}
	extent := sealed.Extent()
	// A stray reading must not make periods of the centuries after it.
	const longestPast = 10 * 366 * 24 * hourMicros
	for at := max(window.From, extent.From, max(extent.To, earliest+longestPast)-longestPast); at <= min(window.To, extent.To) && err == nil; {
		period, key, found := periodAt(sealed, label, at, window)
		if at = period.To + 1; found {
			if err = s.runLive(scan.Window{From: window.From, To: period.From - 1}); err == nil {
				err = s.readPeriod(memo, key, period)
			}
			window.From = at
		}
	}
	if err != nil {
		return err
	}
	return s.runLive(window)
}

// periodAt returns the longest that holds a time, lies in a window and is sealed, or else the shortest.
func periodAt(sealed scan.Sealed, label []byte, at int64, window scan.Window) (period scan.Window, key scan.Digest, found bool) {
	for i := 0; i < len(periodLengths) && !found; i++ {
		length := periodLengths[i]
		start := at - (at%length+length)%length
		if period = (scan.Window{From: start, To: start + length - 1}); window.From <= period.From && period.To <= window.To {
			key, found = sealed.Digest(label, period)
		}
	}
	return period, key, found
}

func (s *rollupScan) readPeriod(memo scan.Memo, key scan.Digest, period scan.Window) (err error) {
	if parts, found := memo.Recall(key).(*rememberedParts); found {
		for i := 0; i < len(parts.pushes) && err == nil; i++ {
			err = s.pushParts(parts.pushes[i], rows{n: parts.pushes[i][0].Len()})
		}
		return cmp.Or(err, s.x.pace(0))
	}
	s.remembered = new(rememberedParts)
	defer func() { s.remembered = nil }()
	if err = s.runLive(period); err == nil && s.remembered != nil {
		memo.Remember(key, s.remembered, int64(s.remembered.bytes))
	}
	return err
}
