package check

import (
	"math"

	"shoal/internal/tools/bench/fleet"
	"shoal/internal/tools/bench/workload"
)

// groups numbers the rows that an answer could have. A group's number has the
// digits place, model, sensor and bucket, each with radix 1 unless rows are
// grouped by it. A place is a device, a line, a plant or the whole scope.
//
// The groups with one place and model form a block. A device adds to one block only.
type groups struct {
	fleet *fleet.Fleet
	q     *Question
	// firstLine and lastLine are the ends of the scope.
	firstLine, lastLine *fleet.Line

	byDevice, byLine, byPlant bool
	places, models, sensors   int
	buckets                   int
	firstBucket, bucketWidth  fleet.Time
	firstSensor, endSensor    int
}

func newGroups(f *fleet.Fleet, q *Question) groups {
	kind := q.Kind
	g := groups{
		fleet: f, q: q, firstLine: f.LineOf(q.Devices.First), lastLine: f.LineOf(q.Devices.End - 1),
		byDevice: kind.Has(workload.ColumnDevice) || kind.Scope == workload.ScopeDevice,
		byLine:   kind.Has(workload.ColumnLine), byPlant: kind.Has(workload.ColumnPlant),
		models: 1, sensors: 1, buckets: 1, bucketWidth: fleet.Never, endSensor: len(f.Sensors),
	}
	g.places = g.place(g.lastLine, q.Devices.End-1) + 1
	if kind.Has(workload.ColumnModel) && !g.byDevice {
		g.models = len(f.ModelNames)
	}
	if q.Sensor != AllSensors {
		g.firstSensor, g.endSensor = q.Sensor, q.Sensor+1
	}
	if kind.Has(workload.ColumnSensor) {
		g.sensors = g.endSensor - g.firstSensor
	}
	if kind.Bucket > 0 {
		// A gateway sends no reading from its own future. The second allows for one
		// that runs on a machine whose clock is ahead.
		last := min(q.Until, q.Replied+fleet.Second+fleet.Length(f.Workload.Writes.ClockSkew))
		g.bucketWidth = fleet.Length(kind.Bucket)
		g.firstBucket = q.EarliestEdge / g.bucketWidth * g.bucketWidth
		g.buckets = int((last-g.firstBucket)/g.bucketWidth) + 1
	}
	return g
}

func (g *groups) blocks() int    { return g.places * g.models }
func (g *groups) blockSize() int { return g.sensors * g.buckets }
func (g *groups) count() int     { return g.blocks() * g.blockSize() }

func (g *groups) place(line *fleet.Line, device int) int {
	switch {
	case g.byDevice:
		return device - g.q.Devices.First
	case g.byLine:
		return line.Index - g.firstLine.Index
	case g.byPlant:
		return line.Plant - g.firstLine.Plant
	}
	return 0
}

func (g *groups) blockOf(line *fleet.Line, device int) int {
	if g.models == 1 {
		return g.place(line, device)
	}
	return g.place(line, device)*g.models + g.fleet.Model(device)
}

// offset returns a group's number within its block.
func (g *groups) offset(sensor, bucket int) int {
	if g.sensors == 1 {
		return bucket
	}
	return (sensor-g.firstSensor)*g.buckets + bucket
}

func (g *groups) bucketOf(t fleet.Time) int {
	return min(int((t-g.firstBucket)/g.bucketWidth), g.buckets-1)
}

// keys holds the values of a row's key columns: numbers for names, and
// microseconds for the bucket.
type keys [workload.ColumnBucket + 1]int64

// keysOf returns a group's keys. Those that rows are not grouped by are arbitrary.
func (g *groups) keysOf(group int) keys {
	block, offset := group/g.blockSize(), group%g.blockSize()
	place, model := block/g.models, block%g.models
	line, device := g.firstLine, g.q.Devices.First
	switch {
	case g.byDevice:
		device += place
		line, model = g.fleet.LineOf(device), g.fleet.Model(device)
	case g.byLine:
		line = &g.fleet.Lines[line.Index+place]
	case g.byPlant:
		line = &g.fleet.PlantLines(line.Plant + place)[0]
	}
	return keys{int64(line.Plant), int64(line.Number), int64(device - line.First), int64(model),
		int64(g.firstSensor + offset/g.buckets), int64(g.firstBucket + fleet.Time(offset%g.buckets)*g.bucketWidth)}
}

// find returns the group that a row belongs to, or false if its keys are not
// those of any group.
func (g *groups) find(row []float64) (int, bool) {
	k := g.keysOf(0)
	for i, column := range g.q.Kind.Columns {
		if column.IsKey() {
			if math.IsNaN(row[i]) {
				return 0, false
			}
			k[column] = int64(row[i])
		}
	}
	lines := g.fleet.PlantLines(int(k[workload.ColumnPlant]))
	if int(k[workload.ColumnLine]) >= len(lines) {
		return 0, false
	}
	line := &lines[k[workload.ColumnLine]]
	block := g.place(line, line.First+int(k[workload.ColumnDevice])) * g.models
	if g.models > 1 {
		block += int(k[workload.ColumnModel])
	}
	group := block*g.blockSize() + g.offset(int(k[workload.ColumnSensor]), g.bucketOf(fleet.Time(k[workload.ColumnBucket])))
	if group < 0 || group >= g.count() {
		return 0, false
	}
	want := g.keysOf(group)
	for _, column := range g.q.Kind.Columns {
		if column.IsKey() && k[column] != want[column] {
			return 0, false
		}
	}
	return group, true
}
