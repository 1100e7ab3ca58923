package backup

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"io"
	"maps"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/changelog"
	"shoal/internal/storage/export"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

// A log has readings in the order of their arrival, and a restore needs each sensor's together. So it gathers some in memory,
// writes those out as a run in the order of their sensors, and in the end reads all the runs side by side.

// sortBytes is about how much memory the readings of all tables take before that.
var sortBytes = 256 << 20

// sorter does so for one restore.
type sorter struct {
	spool  *spool
	tables []*readingChanges
	bytes  int
}

// readingChanges is the replayer of a table of readings.
type readingChanges struct {
	*sorter
	table  string
	isText bool
	// window has the readings that are wanted.
	window scan.Window
	// hasRisen says that the table's From is above that of its copy.
	hasRisen bool

	// names numbers those of the sensors, and devices has the changes since the last run.
	names   map[string]int
	devices map[string]*deviceChanges
	runs    []*io.SectionReader
	// packed has the devices of the pack that is being read.
	packed []*deviceChanges
}

// deviceChanges has a device's sensors, in the order of their numbers.
type deviceChanges struct {
	numbers []int
	sensors []export.Changes
}

func (s *sorter) newTable(table string, window scan.Window, isText, hasRisen bool) *readingChanges {
	t := &readingChanges{sorter: s, table: table, window: window, isText: isText, hasRisen: hasRisen, names: map[string]int{}, devices: map[string]*deviceChanges{}}
	s.tables = append(s.tables, t)
	return t
}

func (t *readingChanges) isEmpty() bool { return len(t.devices)+len(t.runs) == 0 }

func (t *readingChanges) add(went bool, pack []byte) error {
	const readingBytes, sensorBytes = 24, 128
	t.packed = t.packed[:0]
	err := changelog.Unpack(pack, func(devices []string, r *changelog.Readings) error {
		for _, key := range devices[len(t.packed):] {
			d := t.devices[key]
			if d == nil {
				d = new(deviceChanges)
				t.devices[key] = d
			}
			t.packed = append(t.packed, d)
		}
		number, known := t.names[r.Sensor]
		if !known {
			number, t.names[r.Sensor] = len(t.names), len(t.names)
		}
		for i, device := range r.Devices {
			if r.Times[i] < t.window.From || r.Times[i] > t.window.To {
				continue
			}
			d := t.packed[device]
			at, found := slices.BinarySearch(d.numbers, number)
			if !found {
				d.numbers, d.sensors, t.bytes = slices.Insert(d.numbers, at, number), slices.Insert(d.sensors, at, export.Changes{}), t.bytes+sensorBytes
			}
			t.bytes += readingBytes + addReading(&d.sensors[at], went, r, i)
		}
		return nil
	})
	if err != nil || t.bytes < sortBytes {
		return err
	}
	t.bytes = 0
	for _, table := range t.tables {
		err = cmp.Or(err, table.writeRun())
	}
	return err
}

// addReading adds one of a pack's to a sensor's changes, and returns the bytes of its text if that is new to them.
func addReading(c *export.Changes, went bool, r *changelog.Readings, i int) (textBytes int) {
	reading := export.Reading{Time: r.Times[i]}
	if known := len(c.Texts); len(r.Texts) == 0 {
		reading.Value = r.Values[i]
	} else if reading.Value = c.ValueOf(r.Texts[i]); len(c.Texts) > known {
		const overhead = 64
		textBytes = overhead + len(r.Texts[i])
	}
	if went {
		c.Went = append(c.Went, reading)
	} else {
		c.Came = append(c.Came, reading)
	}
	return textBytes
}

// writeRun writes each sensor as a record: its device and name, and its changes as packs.
func (t *readingChanges) writeRun() error {
	if len(t.devices) == 0 {
		return nil
	}
	names := make([]string, len(t.names))
	for name, number := range t.names {
		names[number] = name
	}
	var run, record []byte
	var packer changelog.Packer
	for _, key := range slices.Sorted(maps.Keys(t.devices)) {
		d := t.devices[key]
		order := make([]int, len(d.numbers))
		for i := range order {
			order[i] = i
		}
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(names[d.numbers[a]], names[d.numbers[b]]) })
		for _, i := range order {
			c := &d.sensors[i]
			record = wire.AppendBytes(wire.AppendBytes(record[:0], key), names[d.numbers[i]])
			record = appendPacks(appendPacks(record, &packer, false, c.Came, c.Texts), &packer, true, c.Went, c.Texts)
			run = wire.AppendBytes(run, record)
		}
	}
	section, err := t.spool.add(run)
	t.runs, t.devices = append(t.runs, section), map[string]*deviceChanges{}
	clear(t.names)
	return err
}

func appendPacks(dst []byte, packer *changelog.Packer, went bool, readings []export.Reading, texts []string) []byte {
	for i, r := range readings {
		if texts == nil {
			packer.Add(nil, nil, r.Time, r.Value)
		} else {
			packer.AddText(nil, nil, r.Time, texts[int(r.Value)])
		}
		if packer.IsFull() || i == len(readings)-1 {
			dst = export.Change{Went: went, Data: packer.Finish()}.Append(dst)
		}
	}
	return dst
}

// run is at one sensor, unless it has ended.
type run struct {
	in       *bufio.Reader
	hasEnded bool
	device   keys.Key
	name     string
	// changes lies in record.
	record, changes []byte
}

func (r *run) advance() error {
	length, err := binary.ReadUvarint(r.in)
	if r.hasEnded = err != nil; err == io.EOF { //nolint:errorlint // Only that is the end.
		return nil
	} else if err != nil {
		return err
	}
	r.record = slices.Grow(r.record[:0], int(length))[:length]
	_, err = io.ReadFull(r.in, r.record)
	in := wire.NewReader(r.record)
	r.device, r.name, r.changes = keys.Key(in.Text()), in.Text(), in.Take(in.Len())
	return cmp.Or(err, in.Err())
}

// runs are all those of one table.
type runs []*run

// sorted ends the gathering.
func (t *readingChanges) sorted() (all runs, _ error) {
	err := t.writeRun()
	for _, section := range t.runs {
		r := &run{in: bufio.NewReaderSize(section, 64<<10)}
		all, err = append(all, r), cmp.Or(err, r.advance())
	}
	return all, err
}

// peek returns the first sensor that has not been taken.
func (all runs) peek() (device keys.Key, name string, found bool) {
	for _, r := range all {
		if !r.hasEnded && (!found || r.device < device || r.device == device && r.name < name) {
			device, name, found = r.device, r.name, true
		}
	}
	return device, name, found
}

// take returns the changes of a sensor that is no later than that, or nil.
func (all runs) take(device keys.Key, name string) (c *export.Changes, _ error) {
	for _, r := range all {
		if r.hasEnded || r.device != device || r.name != name {
			continue
		} else if c == nil {
			c = new(export.Changes)
		}
		err := export.EachChange(r.changes, func(pack export.Change) error {
			return changelog.Unpack(pack.Data, func(_ []string, readings *changelog.Readings) error {
				for i := range readings.Times {
					addReading(c, pack.Went, readings, i)
				}
				return nil
			})
		})
		if err = cmp.Or(err, r.advance()); err != nil {
			return nil, err
		}
	}
	return c, nil
}
