package difftest

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"
)

// The readings lie in the three days round the start of summer time in Europe.
var (
	dataStart = time.Date(2024, time.March, 30, 0, 0, 0, 0, time.UTC)
	dataEnd   = dataStart.Add(72 * time.Hour)
)

type device struct{ plant, line, name string }

// fleet is the test data, as the input of COPY for each table.
type fleet struct {
	devices []device
	tables  map[string]*strings.Builder
	random  *rand.Rand
	// leastReadings is about how many readings a sensor has at least.
	leastReadings int
}

// Some names are prefixes of others, and some sort differently outside the C collation.
var (
	plants      = []string{"p01", "p02"}
	lines       = []string{"l1", "l10", "l2"}
	deviceNames = []string{"D9", "d01", "d02", "d02 b"}
	sensors     = []string{"vibration", "temperature", "running", "parts"}
	models      = []string{"press-a", "press-b", "Robot_7", "kiln", "unlisted"}
	vendors     = []string{"Acme", "Borg & Co", "O'Neil", "Åkers", ""}
	statuses    = []string{"open", "closed", "on hold"}
)

// newFleet makes data with NULLs, ties, gaps, devices that lack equipment rows or
// readings, and a few sensors with so many readings that most go to disk. Values are multiples of a
// quarter, so their sums are exact in any order.
func newFleet(seed uint64, names []string, leastReadings int) *fleet {
	f := &fleet{tables: map[string]*strings.Builder{}, random: rand.New(rand.NewPCG(seed, 1)), leastReadings: leastReadings}
	for _, plant := range plants {
		for _, line := range lines {
			for _, name := range names {
				if d := (device{plant, line, name}); line == "l1" || f.random.IntN(3) > 0 {
					f.addDevice(d)
				}
			}
		}
	}
	return f
}

func (f *fleet) add(table string, d device, fields ...any) {
	if f.tables[table] == nil {
		f.tables[table] = new(strings.Builder)
	}
	out := f.tables[table]
	fmt.Fprintf(out, "%s\t%s\t%s", d.plant, d.line, d.name)
	for _, field := range fields {
		if instant, ok := field.(time.Time); ok {
			field = instant.Format(time.RFC3339Nano)
		}
		fmt.Fprint(out, "\t", field)
	}
	out.WriteByte('\n')
}

func (f *fleet) orNull(value any) any {
	if f.random.IntN(6) == 0 {
		return `\N`
	}
	return value
}

func pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

func (f *fleet) hourFrom(first, count int) time.Time {
	return dataStart.Add(time.Duration(first+f.random.IntN(count)) * time.Hour)
}

func (f *fleet) addDevice(d device) {
	number := len(f.devices)
	f.devices = append(f.devices, d)
	if number%7 != 3 {
		f.add("equipment", d, f.orNull(pick(f.random, models)), f.orNull(pick(f.random, vendors)), f.orNull(f.hourFrom(-20000, 20000)))
	}
	for id := range f.random.IntN(5) {
		summary := pick(f.random, []string{"Replace bearing", "oil 100%", "check_belt", " Noise  in drive ", "Überholung"})
		f.add("work_orders", d, 10*number+id, f.orNull(pick(f.random, statuses)), f.orNull(1+f.random.IntN(4)), f.orNull(f.hourFrom(-24, 90)), f.orNull(summary))
	}
	for i := range f.random.IntN(3) {
		f.add("calibrations", d, "temperature", f.hourFrom(30*i-10, 20), float64(f.random.IntN(9)-4)/4)
	}
	for i := range f.random.IntN(3) {
		f.add("batches", d, fmt.Sprintf("B%d-%d", number, i), f.hourFrom(36*i, 10), f.orNull(f.hourFrom(36*i+12, 20)))
	}
	for _, sensor := range sensors {
		count := 10 + f.random.IntN(30)
		if number%9 == 1 && sensor == "vibration" {
			count = 900
		} else if number%9 == 2 && sensor == "temperature" {
			count = 300
		}
		if number%8 != 6 && (number < 3 || f.random.IntN(8) > 0) {
			f.addReadings(d, sensor, max(count, f.leastReadings))
		}
	}
}

// addReadings steps by whole minutes mostly, so that sensors share timestamps.
func (f *fleet) addReadings(d device, sensor string, count int) {
	meanStep := int(dataEnd.Sub(dataStart).Minutes()) / count
	parts := 0
	for ts := dataStart; ts.Before(dataEnd); ts = ts.Add(time.Duration(1+f.random.IntN(2*meanStep)) * time.Minute) {
		if meanStep > 30 {
			ts = ts.Add(29 * time.Minute).Truncate(30 * time.Minute)
		}
		var value float64
		switch sensor {
		case "vibration":
			value = float64(f.random.IntN(40)) / 4
		case "temperature":
			value = float64(f.random.IntN(400)-40) / 4
		case "running":
			value = float64(min(f.random.IntN(3), 1))
		case "parts":
			parts += f.random.IntN(20)
			if f.random.IntN(10) == 0 {
				parts = f.random.IntN(3)
			}
			value = float64(parts)
		}
		jitter := pick(f.random, []time.Duration{0, 0, 0, 0, time.Microsecond, 1500 * time.Millisecond})
		f.add("readings", d, sensor, ts.Add(jitter), value)
	}
}

// load runs the statements in the given files, then schema.sql, and copies the data in.
func (f *fleet) load(t testing.TB, url string, files ...string) {
	t.Helper()
	conn := connect(t, url)
	for _, file := range append(files, "testdata/schema.sql") {
		script, err := os.ReadFile(file)
		must(t, err)
		for statement := range strings.SplitSeq(string(script), ";\n") {
			if err := conn.Exec(t.Context(), statement).Close(); err != nil {
				t.Fatalf("%s: %v", statement, err)
			}
		}
	}
	for table, rows := range f.tables {
		_, err := conn.CopyFrom(t.Context(), strings.NewReader(rows.String()), "COPY "+table+" FROM STDIN")
		must(t, err)
	}
}
