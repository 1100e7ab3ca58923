package exec

import (
	"math"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// A replica remembers the parts that it has made of sealed readings, a period of time at a time. The view's own aggregate
// joins the pieces of a bucket. Periods start near a multiple of their length, so that a window which moves keeps most of its own.
var periodLengths = [...]int64{16 * 24 * hourMicros, 24 * hourMicros, 3 * hourMicros}

const (
	hourMicros = int64(time.Hour / time.Microsecond)
	// A batch's parts are remembered only if they take under mostRememberedBytes. More would push each other out before they were used.
	mostRememberedBytes = 32 << 20
)

// period is one of the current batch.
type period struct {
	scan.Window
	key scan.Digest
	// bytes is about what parts will take. That is nil until it has been recalled or made.
	bytes int64
	parts *periodParts
}

// periodParts has those of each of a batch's devices, once a query has made them. A part is the position of its
// sensor among those that are read, its bucket, a bit for each state that is NULL, and the states. Those that are summaries lie apart.
type periodParts struct {
	devices []atomic.Pointer[deviceParts]
	// summaryBytes is the size of all their summaries, which is known only once they are made.
	summaryBytes atomic.Int64
}

type deviceParts struct {
	words     []int64
	summaries []string
}

func (d deviceParts) summaryBytes() (bytes int64) {
	const headerBytes = 16
	for _, summary := range d.summaries {
		bytes += headerBytes + int64(len(summary))
	}
	return bytes
}

const partHeadWords, mostRememberedStates = 3, 63

func (p *periodParts) has(devices []int32) bool {
	return p != nil && !slices.ContainsFunc(devices, func(device int32) bool { return p.devices[device].Load() == nil })
}

// rollupMemo is a rollupScan's share in that.
type rollupMemo struct {
	// periods are those of a window and some sensors, if the replica's periodsOf is this scan.
	periods []period
	within  scan.Window
	chosen  []int32
	// recording has the periods of the live plan's current run, which meet at the edges of buckets, and recorded their parts by device.
	recording []period
	recorded  []deviceParts
}

// readLive returns the parts of the readings in a window.
func (s *rollupScan) readLive(window scan.Window) error {
	memo, canRemember := s.x.replica.batch.(scan.Memo)
	// Every transaction numbers its own views alike until it commits.
	canRemember = canRemember && s.node.View < catalog.FirstPrivateID
	// The live plan knows when a condition on the names may fail.
	if !canRemember || len(s.node.States) > mostRememberedStates || s.chooseSensors(slices.Clone(s.x.replica.batch.Sensors(s.node.Source))) != nil {
		return s.runLive(window)
	}
	err := s.findPeriods(memo, window)
	for periods := s.periods; len(periods) > 0 && err == nil; {
		n := 1
		if err = s.runLive(scan.Window{From: window.From, To: periods[0].From - 1}); err == nil && periods[0].parts.has(s.devices) {
			err = s.replay(periods[0].parts)
		} else if err == nil {
			for n < len(periods) && s.followsAtEdge(&periods[n-1], &periods[n]) && !periods[n].parts.has(s.devices) {
				n++
			}
			err = s.record(memo, periods[:n])
		}
		window.From, periods = periods[n-1].To+1, periods[n:]
	}
	if err == nil {
		err = s.flush()
	}
	if err != nil {
		return err
	}
	return s.runLive(window)
}

// findPeriods does its work once for all the steps of a batch.
func (s *rollupScan) findPeriods(memo scan.Memo, window scan.Window) (err error) {
	r, sensors := s.x.replica, make([]int32, s.sensors.n)
	for i := range sensors {
		sensors[i] = s.sensors.at(i)
	}
	if r.periodsOf != s || window != s.within || !slices.Equal(sensors, s.chosen) {
		r.periodsOf, s.within, s.chosen = s, window, sensors
		s.periods, err = s.sealedPeriods(memo, window)
	}
	return err
}

// longestPastDays keeps a stray reading from making periods of the centuries after it.
const longestPastDays = 3660

// sealedPeriods returns the longest that there are, in order.
func (s *rollupScan) sealedPeriods(memo scan.Memo, window scan.Window) (periods []period, _ error) {
	label, devices := wire.AppendUint(nil, s.node.View), s.x.replica.all
	for _, state := range s.node.States {
		label = wire.AppendBytes(label, state.Name)
	}
	sealed, err := memo.Sealed(s.node.Source, s.chosen, devices, window)
	if err != nil {
		return nil, err
	}
	const longestPast, wordBytes, deviceWords = longestPastDays * 24 * hourMicros, 8, 8
	extent := sealed.Extent()
	at, last := max(window.From, extent.From, max(extent.To, earliest+longestPast)-longestPast), min(window.To, extent.To)
	if at > last {
		return nil, nil
	}
	edge := s.grid.End(s.x.functions, at)
	width := s.grid.End(s.x.functions, edge) - edge
	bytesOf := func(length int64) float64 {
		return float64(wordBytes*len(devices)) * (deviceWords + float64(length/width+1)*float64(len(s.chosen)*(partHeadWords+len(s.node.States))))
	}
	if bytesOf(last-at) > mostRememberedBytes {
		return nil, nil
	}
	for at <= last {
		var next period
		found := false
		for i := 0; i < len(periodLengths) && !found; i++ {
			if next.Window = s.periodAt(at, periodLengths[i]); window.From <= next.From && next.To <= window.To {
				next.key, found = sealed.Digest(label, next.Window)
			}
		}
		if at = next.To + 1; found {
			next.bytes = int64(bytesOf(min(next.To, extent.To) - max(next.From, extent.From)))
			next.parts, _ = memo.Recall(next.key).(*periodParts)
			periods, window.From = append(periods, next), at
		}
	}
	return periods, nil
}

func (s *rollupScan) periodAt(at, length int64) scan.Window {
	edge := func(multiple int64) int64 {
		if next := s.grid.End(s.x.functions, multiple-1); multiple <= next && next < multiple+length {
			return next
		}
		return multiple
	}
	multiple := at - (at%length+length)%length
	if at < edge(multiple) {
		multiple -= length
	}
	return scan.Window{From: edge(multiple), To: edge(multiple+length) - 1}
}

func (s *rollupScan) followsAtEdge(last, next *period) bool {
	return next.From == last.To+1 && s.grid.End(s.x.functions, last.To) == next.From
}

func (s *rollupScan) record(memo scan.Memo, periods []period) error {
	count := len(s.x.replica.all)
	s.recording, s.recorded = periods, make([]deviceParts, len(periods)*len(s.devices))
	defer func() { s.recording, s.recorded = nil, nil }()
	if err := s.runLive(scan.Window{From: periods[0].From, To: periods[len(periods)-1].To}); err != nil {
		return err
	}
	for k := range periods {
		p := &periods[k]
		if p.parts == nil {
			p.parts = &periodParts{devices: make([]atomic.Pointer[deviceParts], count)}
		}
		for i, device := range s.devices {
			made := s.recorded[k*len(s.devices)+i]
			if p.parts.devices[device].Load() == nil && p.parts.summaryBytes.Load()+made.summaryBytes() <= mostRememberedBytes {
				p.parts.summaryBytes.Add(made.summaryBytes())
				p.parts.devices[device].Store(&deviceParts{slices.Clone(made.words), slices.Clone(made.summaries)})
			}
		}
		memo.Remember(p.key, p.parts, p.bytes+p.parts.summaryBytes.Load())
	}
	return nil
}

// note takes some of the live plan's rows.
func (s *rollupScan) note(r rows) {
	names, sensor, k := s.names.vectors[0].Strings, 0, 0
	for i := 0; i < r.n && s.recording != nil; i++ {
		at := r.at(i)
		name, bucket := s.liveRows[1].Strings[at], s.liveRows[2].Ints[at]
		if name != names[s.chosen[sensor]] {
			sensor = sort.Search(len(s.chosen), func(i int) bool { return names[s.chosen[i]] >= name })
		}
		if bucket < s.recording[k].From || bucket > s.recording[k].To {
			k = sort.Search(len(s.recording)-1, func(k int) bool { return s.recording[k].To >= bucket })
		}
		device, _ := slices.BinarySearch(s.devices, int32(s.liveRows[0].Ints[at]))
		made := &s.recorded[k*len(s.devices)+device]
		words := append(made.words, int64(sensor), bucket, 0)
		nulls := len(words) - 1
		for state, v := range s.liveRows[3:] {
			switch {
			case len(v.Nulls) > 0 && v.Nulls[at]:
				words = append(words, 0)
				words[nulls] |= 1 << state
			case s.summaries[state] != nil:
				words, made.summaries = append(words, int64(len(made.summaries))), append(made.summaries, strings.Clone(v.Strings[at]))
			case v.Kind.Layout() == types.LayoutFloats:
				words = append(words, int64(math.Float64bits(v.Floats[at])))
			default:
				words = append(words, v.Ints[at])
			}
		}
		made.words = words
	}
}

// replay may leave rows for the next flush.
func (s *rollupScan) replay(parts *periodParts) error {
	states := s.states.vectors[:len(s.node.States)]
	for _, device := range s.devices {
		made := parts.devices[device].Load()
		for words := range slices.Chunk(made.words, partHeadWords+len(states)) {
			s.owners, s.bucket.Ints = append(s.owners, device), append(s.bucket.Ints, words[1])
			s.labelRows(s.chosen[words[0]])
			for state, v := range states {
				word, isNull := words[partHeadWords+state], words[2]>>state&1 != 0
				if isNull || len(v.Nulls) > 0 {
					v.Nulls = append(column.Extended(v.Nulls, v.Len(), false), isNull)
				}
				switch {
				case v.Kind.Layout() == types.LayoutFloats:
					v.Floats = append(v.Floats, math.Float64frombits(uint64(word)))
				case s.summaries[state] == nil:
					v.Ints = append(v.Ints, word)
				case isNull:
					v.Strings = append(v.Strings, "")
				default:
					v.Strings = append(v.Strings, made.summaries[word])
				}
			}
			if len(s.owners) == batchRows {
				if err := s.flush(); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
