package sim

import (
	"fmt"
	"slices"

	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// The fleet is tiny and fixed, so that everything collides. Device 0 is keys.Global.
const (
	deviceCount    = 10
	devicesPerLine = 3
	sensorCount    = 2
)

// The tables. Those with an id of 0 are the records of requests.
const (
	recordTable catalog.TableID = iota
	readingTable
	rejectedTable
	listTable
	correctedTable
	restoredTable
	statusTable
)

func sensorNames() []string { return []string{"a", "b"} }

func deviceKey(device int) keys.Key {
	if device == 0 {
		return keys.Global
	}
	line := byte('0' + (device-1)/devicesPerLine)
	return keys.Key([]byte{keys.FirstDevice[0], 'p', 0, 'l', line, 0, 'd', byte('0' + device), 0})
}

func deviceNumber(key keys.Key) int {
	if key == keys.Global {
		return 0
	}
	return int(key[len(key)-2] - '0')
}

// devicesIn returns the numbers of the devices in span.
func devicesIn(span keys.Span) (devices []int) {
	for device := range deviceCount {
		if span.Contains(deviceKey(device)) {
			devices = append(devices, device)
		}
	}
	return devices
}

func newCatalog() *catalog.Catalog {
	tables := catalog.New()
	rejected := &catalog.Table{ID: rejectedTable, Name: "rejected", PrimaryKey: []int{0, 1, 2, 3, 4, 5}, Columns: make([]catalog.Column, 8)}
	tables.Tables[rejected.Name] = rejected
	tables.Tables["readings"] = &catalog.Table{ID: readingTable, Name: "readings", Kind: catalog.SeriesTable, Rejected: rejectedTable}
	tables.Tables["corrected"] = &catalog.Table{ID: correctedTable, Name: "corrected", Kind: catalog.SeriesTable, Rejected: rejectedTable}
	return tables
}

// contents is the data of a range. Nothing that it points to is ever changed, so a
// copy of it is a snapshot.
type contents [deviceCount]device

type device struct {
	sensors   [sensorCount]series
	corrected correctedSensor
	statuses  correctedSensor
	rows      []row
	barrier   uint64
	// barred has the times of restoredTable that a Bar has listed.
	barred []int64
	// sealed counts each sensor's first readings that lie in segments.
	sealed [sensorCount]int
	// appends counts those of the ranges that have held the device.
	appends int
	// origin is the snapshot that the device last came in.
	origin origin
}

// origin is what a peer needs in order to serve a snapshot's history: as much of its span
// as is still in one range, and as many appends.
type origin struct {
	span    keys.Span
	appends int
}

// series is one sensor's readings, oldest first.
type series struct {
	// archived is the number of readings before recent. They are in the node's archive, if anywhere.
	archived int
	recent   []reading
}

type reading struct {
	time  int64
	value float64
	stamp topology.Stamp
}

type row struct {
	table catalog.TableID
	key   string
	// chain is an encoded rows.Chain.
	chain []byte
}

// archive holds a node's older readings by their position. One with a time of 0 is a gap.
type archive [deviceCount][sensorCount][]reading

func (a *archive) put(device, sensor, position int, readings []reading) {
	stored := slices.Clone(a[device][sensor])
	if short := position + len(readings) - len(stored); short > 0 {
		stored = append(stored, make([]reading, short)...)
	}
	copy(stored[position:], readings)
	a[device][sensor] = stored
}

// prefix returns a sensor's first count readings, if the archive has them all.
func (a *archive) prefix(device, sensor, count int) ([]reading, bool) {
	stored := a[device][sensor]
	if len(stored) < count || slices.ContainsFunc(stored[:count], func(r reading) bool { return r.time == 0 }) {
		return nil, false
	}
	return stored[:count:count], true
}

// firstLack returns the first of a device's sensors whose archived readings are not all here.
func (a *archive) firstLack(number int, held *device) (sensor int, lacking bool) {
	for sensor := range held.sensors {
		if _, complete := a.prefix(number, sensor, held.sensors[sensor].archived); !complete {
			return sensor, true
		}
	}
	return 0, false
}

// within returns the part of c that lies in span.
func (c *contents) within(span keys.Span) (part contents) {
	for _, device := range devicesIn(span) {
		part[device] = c[device]
		part[device].origin.span = span.Intersect(c[device].origin.span)
	}
	return part
}

// A row of listTable holds the ids of the transactions that changed it, in order.
func listRow(ids []int) []types.Value {
	if len(ids) == 0 {
		return nil
	}
	values := make([]types.Value, len(ids))
	for i, id := range ids {
		values[i] = types.NewInt(int64(id))
	}
	return values
}

func listOf(values []types.Value) (ids []int) {
	for _, value := range values {
		ids = append(ids, int(value.Int()))
	}
	return ids
}

// object is a list that writes append to: a device's readings, or its row of listTable.
type object struct {
	device int
	isRow  bool
}

func (o object) String() string {
	if o.isRow {
		return fmt.Sprintf("the row of device %d", o.device)
	}
	return fmt.Sprintf("the readings of device %d", o.device)
}
