// Package workload reads the TOML files that describe a benchmark: a fleet,
// its writes, its hot spot, and its queries with the answers they must get.
//
// A Workload returned by Load has been validated. It is not changed afterwards,
// so it may be shared between goroutines.
package workload

import (
	"math"
	"time"
)

// Workload is one workload file, with everything that it extends applied.
type Workload struct {
	// Name is the built-in name or the path that the workload was loaded from.
	Name string `toml:"-"`
	// Extends names the built-in workload that supplies every key left out.
	Extends string `toml:"extends"`
	// KeepQueries adds a file's queries to those that it extends, which they otherwise replace.
	KeepQueries bool `toml:"keep_queries"`

	Fleet      Fleet      `toml:"fleet"`
	Sensors    []Sensor   `toml:"sensor"`
	Writes     Writes     `toml:"writes"`
	Outage     Outage     `toml:"outage"`
	WorkOrders WorkOrders `toml:"work_orders"`
	HotSpot    HotSpot    `toml:"hot_spot"`
	Dashboards Dashboards `toml:"dashboards"`
	Queries    []Query    `toml:"query"`
}

// Fleet gives the number, size and names of plants, lines and devices.
type Fleet struct {
	// Plants may be fractional: the last plant then has fewer lines.
	Plants         float64 `toml:"plants"`
	LinesPerPlant  int     `toml:"lines_per_plant"`
	DevicesPerLine int     `toml:"devices_per_line"`
	// LineSkew is the sigma of a log-normal factor on each line's size.
	LineSkew float64 `toml:"line_skew"`
	Models   int     `toml:"models"`

	PlantPrefix  string `toml:"plant_prefix"`
	LinePrefix   string `toml:"line_prefix"`
	DevicePrefix string `toml:"device_prefix"`
}

// Lines is the number of lines in all plants together. There are at least two,
// so that a hot spot has somewhere to jump.
func (f Fleet) Lines() int {
	return max(2, int(math.Round(f.Plants*float64(f.LinesPerPlant))))
}

// Sensor describes one of the sensors that every device has.
type Sensor struct {
	Name   string        `toml:"name"`
	Period time.Duration `toml:"period"`
	// A value is Mean, plus up to Spread that is fixed for the device, plus a
	// slow wave of up to Drift, plus up to Noise that is drawn for the reading.
	Mean   float64 `toml:"mean"`
	Spread float64 `toml:"spread"`
	Drift  float64 `toml:"drift"`
	Noise  float64 `toml:"noise"`
}

// Writes describes how readings reach the store.
type Writes struct {
	// Speed divides every sensor's period.
	Speed float64 `toml:"speed"`
	// RateSkew is the sigma of a log-normal factor on each line's periods.
	RateSkew float64 `toml:"rate_skew"`
	// Jitter moves each timestamp by up to this much, either way.
	Jitter            time.Duration `toml:"jitter"`
	DevicesPerGateway int           `toml:"devices_per_gateway"`
	Interval          time.Duration `toml:"interval"`
	GzipShare         float64       `toml:"gzip_share"`
	Preload           time.Duration `toml:"preload"`
	// ReadingsPerRequest is about the most that a gateway which is behind puts in one request.
	ReadingsPerRequest int `toml:"readings_per_request"`
	// In ScatteredShare of the plants, a gateway's devices lie all over the plant, in no order.
	ScatteredShare float64 `toml:"scattered_share"`
	// RoundShare of the gateways flush when their clock shows a multiple of Interval.
	RoundShare float64 `toml:"round_share"`
	// CopyShare and InsertShare of the gateways write by SQL, and the rest by line protocol.
	CopyShare   float64 `toml:"copy_share"`
	InsertShare float64 `toml:"insert_share"`
	// SkewedShare of the gateways have a clock that is off by up to ClockSkew, either way.
	SkewedShare float64       `toml:"skewed_share"`
	ClockSkew   time.Duration `toml:"clock_skew"`
	// ResendShare of the requests are sent a second time, as if the reply had been lost.
	ResendShare float64 `toml:"resend_share"`
}

// Outage makes some plants fall silent and then send their backlog.
type Outage struct {
	// Plants is the share of plants that are affected; 0 means no outage.
	Plants float64 `toml:"plants"`
	// From is when the first outage starts, counted from the start of measuring. It may be negative.
	From time.Duration `toml:"from"`
	// Every is the time from one outage's start to the next one's.
	Every  time.Duration `toml:"every"`
	Length time.Duration `toml:"length"`
	// CatchUp is how many times its usual rate a gateway sends its backlog at. At 0, it
	// sends as fast as the store takes it.
	CatchUp int `toml:"catch_up"`
}

// WorkOrders describes the work_orders table and the changes made to it.
type WorkOrders struct {
	PerDevice        float64 `toml:"per_device"`
	OpenShare        float64 `toml:"open_share"`
	ChangesPerSecond float64 `toml:"changes_per_second"`
	HotShare         float64 `toml:"hot_share"`
	// EquipmentShare of the changes are to the device's row of equipment.
	EquipmentShare float64 `toml:"equipment_share"`
	// Queued draws hot devices by their popularity, and makes a change wait for the earlier ones
	// to its device. Otherwise a device that is busy is passed over.
	Queued bool `toml:"queued"`
}

// HotSpot describes the devices that draw most of the queries.
type HotSpot struct {
	Devices int `toml:"devices"`
	// Share of all queries, reached Ramp after measuring starts; 0 means none.
	Share     float64       `toml:"share"`
	Ramp      time.Duration `toml:"ramp"`
	JumpEvery time.Duration `toml:"jump_every"`
	// JumpTakes is how long the queries take to pass from one spot to the next.
	JumpTakes time.Duration `toml:"jump_takes"`
	// Places, unless it is 0, is how many spots there are. They take turns.
	Places int `toml:"places"`
	// Zipf is the exponent of popularity among the hot devices.
	Zipf float64 `toml:"zipf"`
	// Scattered draws the devices from the whole fleet instead of one line.
	Scattered bool `toml:"scattered"`
	// WriteFactor is how many times faster hot devices write.
	WriteFactor int `toml:"write_factor"`
}

// Dashboards describes how queries arrive.
type Dashboards struct {
	QueriesPerSecond float64 `toml:"queries_per_second"`
	// Panels is the number of queries that arrive at once, about one device.
	Panels int `toml:"panels"`
	// RoundShare of the pages refresh on the clock: they arrive within RoundSpread
	// after a multiple of RoundEvery. The others arrive at any time.
	RoundShare  float64       `toml:"round_share"`
	RoundEvery  time.Duration `toml:"round_every"`
	RoundSpread time.Duration `toml:"round_spread"`
	// PreparedShare of the connections prepare their statements. The others
	// paste values into the text and use the simple protocol.
	PreparedShare float64 `toml:"prepared_share"`
	// LineZipf is the exponent of popularity among lines outside the hot spot.
	LineZipf float64 `toml:"line_zipf"`
	// ConnectionLife is a connection's mean life; 0 means the whole run.
	ConnectionLife time.Duration `toml:"connection_life"`
}

// Scaled returns the workload with its plants and rates multiplied by factor.
// The hot spot keeps its size.
func (w Workload) Scaled(factor float64) *Workload {
	w.Fleet.Plants *= factor
	w.WorkOrders.ChangesPerSecond *= factor
	w.Dashboards.QueriesPerSecond *= factor
	return &w
}
