package exec

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync/atomic"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/storage/prefetch"
)

// This file fills a fusion's cells for a whole line at once. Storage keeps the classes of the line's devices from one
// query to the next, so the joins run only for the batches whose rows have changed, and the scan for none. A plant's short lines count as one.

// lineClasses is the classes of all a line's devices, under one plan's joins and arguments. It is immutable, except for unfit.
type lineClasses struct {
	// versions has those of each batch's rows, for one join after another.
	versions []uint64
	keys     []classKey
	stored   scan.LineClasses
	// If stored is nil, the devices were too unlike. unfit counts the queries that have believed that.
	unfit atomic.Int32
}

// Prefetch implements scan.DerivedValue.
func (c *lineClasses) Prefetch() {
	prefetch.Slice(c.versions)
	prefetch.Slice(c.keys)
}

// lineReader is a fusion's state for whole lines.
type lineReader struct {
	// key stands for the joins and the conditions on devices, whose own keys had these arguments.
	key  scan.DerivedKey
	args []string
	// resting counts the lines that will not be tried, since one did not fit.
	resting  int
	versions []uint64
	numbers  []uint8
	shown    batchClasses
}

// ReadsTotals implements scan.LineExecutor.
func (e *Executor) ReadsTotals(encoded []byte) bool {
	f, err := e.lookup(encoded)
	return err == nil && f.readsTotals
}

// readsTotals reports whether all of a fragment's devices are of one class, of which it needs no single readings.
func readsTotals(f plan.Fragment) bool {
	merges, others := false, false
	needsMore := func(stat plan.Stat) bool {
		return stat.Kind == plan.DevicesStat || stat.Filter.Values != nil || needFor(stat.Kind)&(scan.NeedEnds|scan.NeedLast) != 0
	}
	plan.Visitor{Node: func(n plan.Node) {
		switch n := n.(type) {
		case *plan.SummaryScan:
			merges, others = true, others || !n.MergesDevices || n.Values != nil || slices.ContainsFunc(n.Stats, needsMore)
		case *plan.Join, *plan.ReadingScan:
			others = true
		}
	}}.WalkNode(f.Root)
	return merges && !others
}

// readLine reports whether it has read the line that a batch starts. If not, the batches must be read one by
// one, which also settles whether an error in some expression counts.
func (e *eachBatch) readLine(batch scan.Batch) (done bool, err error) {
	f, r := e.fusion, e.x.replica
	first, ok := batch.(scan.LineBatch)
	if f == nil || !ok || f.scan.filter.shared == nil {
		return false, nil
	}
	line := first.WholeLine(r.leastLine)
	if line == nil && !f.scan.filter.testsLine {
		line = first.ShortLines(r.leastLine)
	}
	if line == nil || !f.findKey() {
		return false, nil
	}
	_, devices := line.Size()
	if f.resting = max(f.resting-1, 0); f.resting > 0 || devices > r.mostDevices-r.covered {
		return false, nil
	}
	// What does not fit is forgotten.
	if err := f.drain(e.operator, e.next); err != nil {
		return false, err
	}
	if done, err = f.fill(line); done {
		r.covered += devices
		line.Skip()
	} else {
		f.reset()
	}
	r.enter(batch)
	return done, err
}

// findKey reports whether the classes depend only on the joins' rows, the devices' names and the key.
func (f *fusion) findKey() bool {
	same, filter := len(f.args) > 0, f.scan.filter.shared
	if !filter.settle(f.x) || slices.ContainsFunc(f.joins, func(j *join) bool { return j.devices.shared.source(f.x) == nil }) {
		return false
	}
	f.args = column.Extended(f.args, 1+len(f.joins), "")
	same, f.args[0] = same && f.args[0] == filter.key.Args, filter.key.Args
	for i, j := range f.joins {
		same, f.args[1+i] = same && f.args[1+i] == j.devices.shared.key.Args, j.devices.shared.key.Args
	}
	if !same {
		f.key = scan.DerivedKey{Plan: f.scan.node, Args: strings.Join(f.args, "")}
	}
	return true
}

func (f *fusion) fill(line scan.Line) (done bool, _ error) {
	s := f.scan
	if allowed, err := s.filter.allowsLine(f.x.replica.all); !allowed {
		return err == nil, nil
	}
	names, ok := line.Sensors(s.table)
	if open, _ := s.settleWindow(); !ok || !open || s.chooseSensors(names) != nil {
		return false, nil //nolint:nilerr // The batches meet it again.
	}
	if s.sensors.n == 0 {
		return true, nil
	}
	classes := f.classesOfLine(line)
	if classes == nil || len(classes.keys) == 0 || s.settleStats() != nil {
		return classes != nil && len(classes.keys) == 0, nil //nolint:nilerr // As above.
	}
	f.shown.keys, f.shown.Count, s.classes = classes.keys, len(classes.keys), &f.shown
	for i := range s.sensors.n {
		if done, err := f.fillSensor(line, s.sensors.at(i), classes.stored); !done || err != nil {
			const restingLines = 16
			f.resting = restingLines
			return false, err
		}
	}
	return true, nil
}

func (f *fusion) fillSensor(line scan.Line, sensor int32, classes scan.LineClasses) (done bool, _ error) {
	s := f.scan
	window, buckets, count := s.gridOf(line, sensor)
	if count == 0 {
		return window.From > window.To, nil
	}
	s.present = column.Resized(s.present, f.shown.Count)
	for i, set := range s.sets {
		set.cells = column.Resized(set.cells, count*f.shown.Count)
		read, cells := scan.ClassRead{Classes: classes, Window: window, Buckets: buckets, Need: s.need}, set.cells
		if i == 0 && s.counted != nil {
			read.Present = s.present
		}
		if s.refines() {
			read.Need = set.cellNeed() | set.judging()
			if read.Window, read.Buckets, cells = set.cutCells(window, buckets, f.shown.Count); cells == nil {
				continue
			}
		}
		if done, err := line.Summarize(s.table, int(sensor), read, cells); !done || err != nil {
			return false, err
		}
		for cell := 0; cell < len(cells) && s.refines(); cell++ {
			switch set.judge(&cells[cell]) {
			case allPass:
			case nonePass:
				cells[cell] = scan.Summary{}
			default:
				return false, nil
			}
		}
	}
	return f.take(sensor, buckets)
}

// classesOfLine returns nil if the line's devices cannot be sorted into few classes.
func (f *fusion) classesOfLine(line scan.Line) *lineClasses {
	const believers = 256
	kept, _ := line.Derived(f.key).(*lineClasses)
	if kept != nil && kept.stored == nil {
		if kept.unfit.Add(1) < believers {
			return nil
		}
		kept = nil
	}
	if kept != nil {
		kept.Prefetch()
		if f.readVersions(line); slices.Equal(kept.versions, f.versions) && !slices.Contains(f.versions, 0) {
			return kept
		}
	}
	classes := f.reclassify(line, kept)
	if classes == nil && kept != nil {
		// Some of the earlier classes may have no devices left.
		classes = f.reclassify(line, nil)
	}
	const batchBytes, keyBytes = 512, 48
	batches, _ := line.Size()
	bytes := batchBytes * batches
	if classes == nil {
		line.KeepDerived(f.key, new(lineClasses), bytes)
		return nil
	}
	for _, key := range classes.keys {
		bytes += keyBytes + len(key.rows)
	}
	line.KeepDerived(f.key, classes, bytes+len(f.key.Args))
	return classes
}

func (f *fusion) readVersions(line scan.Line) {
	batches, _ := line.Size()
	f.versions = column.Resized(f.versions, len(f.joins)*batches)
	for i, j := range f.joins {
		line.RowVersions(j.devices.shared.read, f.versions[i*batches:][:batches])
	}
}

// reclassify returns the line's classes, or nil. It takes from earlier ones, if there are any, the batches whose f.versions they have.
func (f *fusion) reclassify(line scan.Line, earlier *lineClasses) *lineClasses {
	const longestKey = 1 << 10
	r, classes := f.x.replica, new(lineClasses)
	if earlier != nil {
		classes.keys, classes.stored = slices.Clip(earlier.keys), earlier.stored
	}
	batches, _ := line.Size()
	for position := range batches {
		same := earlier != nil
		for at := position; same && at < len(f.versions); at += batches {
			same = f.versions[at] != 0 && f.versions[at] == earlier.versions[at]
		}
		if same {
			continue
		}
		r.enter(line.Batch(position))
		if f.x.pace(len(r.all)) != nil || slices.ContainsFunc(f.joins, func(j *join) bool { return j.buildOnDevices() != nil }) {
			return nil
		}
		devices, err := f.scan.filter.choose(r.all)
		if err != nil {
			return nil
		}
		own := &f.own
		f.classify(own, devices)
		f.numbers = f.numbers[:0]
		for _, key := range own.keys {
			if f.showsLine() {
				key.hash, key.line = key.hash^maphash.String(sideSeed, r.line), r.line
			}
			number := slices.Index(classes.keys, key)
			if number < 0 {
				number, classes.keys = len(classes.keys), append(classes.keys, key)
			}
			if number >= scan.MaxLineClasses || len(key.rows) > longestKey {
				return nil
			}
			f.numbers = append(f.numbers, uint8(number))
		}
		if len(own.keys) < own.Count {
			return nil
		}
		for i, class := range own.Of {
			own.Of[i] = f.numbers[class]
		}
		classes.stored = line.Reclassify(classes.stored, position, scan.Classes{Devices: own.Devices, Of: own.Of, Count: len(classes.keys)})
	}
	f.readVersions(line)
	classes.versions = slices.Clone(f.versions)
	if earlier == nil || len(classes.keys) > len(earlier.keys) {
		packKeys(classes.keys)
	}
	return classes
}

// packKeys puts some keys' rows side by side in memory of their own.
func packKeys(keys []classKey) {
	packed := strings.Join(plan.Map(keys, func(key classKey) string { return key.rows }), "")
	for i := range keys {
		keys[i].rows, packed = packed[:len(keys[i].rows)], packed[len(keys[i].rows):]
	}
}
