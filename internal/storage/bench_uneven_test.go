package storage

import (
	"context"
	"fmt"
	"math"
	"reflect"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// shape describes a fleet that is unlike the usual one.
type shape struct {
	devices, perLine, sensors int
	uniqueNames               bool
	// Every period, each sensor takes burst readings.
	period time.Duration
	burst  int
}

// BenchmarkUneven measures applying, memory and a sum over the whole fleet.
func BenchmarkUneven(b *testing.B) {
	const usual = 4800 * time.Millisecond
	for name, s := range map[string]shape{
		"lines of 5":         {devices: 10_000, perLine: 5, sensors: 5, period: usual, burst: 1},
		"line of 100000":     {devices: 100_000, perLine: 100_000, sensors: 1, period: usual, burst: 1},
		"unique names":       {devices: 10_000, perLine: 1500, sensors: 5, uniqueNames: true, period: usual, burst: 1},
		"10000 for a device": {devices: 5, perLine: 5, sensors: 10_000, period: usual, burst: 1},
		"100 Hz":             {devices: 256, perLine: 256, sensors: 1, period: time.Second, burst: 100},
		"daily":              {devices: 10_000, perLine: 1500, sensors: 5, period: 24 * time.Hour, burst: 1},
	} {
		b.Run(name, func(b *testing.B) { s.measure(b) })
	}
}

func (s shape) measure(b *testing.B) {
	p := newPlant(b, 0)
	var readings []backend.Reading
	for device := range s.devices {
		key := keys.Device("p", fmt.Sprintf("%05d", device/s.perLine), fmt.Sprintf("%06d", device))
		for sensor := range s.sensors {
			name := fmt.Sprintf("s%05d", sensor)
			if s.uniqueNames {
				name = fmt.Sprint(device, name)
			}
			for range s.burst {
				readings = append(readings, backend.Reading{Table: readingsTable, Device: key, Sensor: name})
			}
		}
	}
	empty := heapBytes()
	for range 300 {
		s.report(p, readings)
	}
	check(b, save(p.Range))
	p.applying, p.readings = 0, 0
	for b.Loop() {
		s.report(p, readings)
	}
	b.ReportMetric(float64(p.applying)/float64(p.readings), "ns/reading")
	b.ReportMetric(float64(heapBytes()-empty)/float64(p.Size().Sensors), "heap-B/sensor")
	start, window := time.Now(), scan.Window{From: p.now - 125*s.period.Microseconds(), To: p.now}
	out := make([]scan.Summary, scan.MaxBatchDevices)
	p.read(b, keyspace.Everything, func(batch scan.Batch) (err error) {
		devices := allDevices(batch)
		for sensor := range batch.Sensors(readingsTable) {
			if err == nil {
				err = batch.Summarize(readingsTable, sensor, devices, window, scan.NeedSum, out)
			}
		}
		return err
	})
	b.ReportMetric(float64(time.Since(start))/float64(p.Size().Sensors), "sum-ns/sensor")
	b.ReportMetric(float64(len(readings)), "readings/op")
}

// report applies one period's readings.
func (s shape) report(p *plant, readings []backend.Reading) {
	const commandReadings = 1000
	for i := range readings {
		readings[i].Time = p.now + int64(i%s.burst)*s.period.Microseconds()/int64(s.burst)
		readings[i].Value = math.Round(50000+1000*p.random.Float64()) / 1000
	}
	p.stamp, p.now = p.stamp+topology.Stamp(s.period.Milliseconds()), p.now+s.period.Microseconds()
	for first := 0; first < len(readings); first += commandReadings {
		encoded := command.EncodeReadings(nil, readings[first:min(first+commandReadings, len(readings))])
		start := time.Now()
		p.Apply(p.stamp, encoded)
		p.applying += time.Since(start)
	}
	p.readings += len(readings)
	p.Forget(p.stamp - min(p.stamp, 30_000))
}

// BenchmarkForgetSensors measures a range in which every group loses a device.
func BenchmarkForgetSensors(b *testing.B) {
	p := newPlant(b, 10*lineDevices)
	p.run(30*time.Minute, 10*time.Minute)
	for b.Loop() {
		b.StopTimer()
		for _, run := range p.DeviceRuns() {
			appendReadings(p.Range, p.stamp, steady(run.Start[:len(run.Start)-1]+"+\x00", epoch, 1))
		}
		b.StartTimer()
		for _, span := range p.SmallSpans() {
			check(b, p.forgetSensors(readingsTable, span, epoch+1, 0))
		}
		p.publish()
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(p.SmallSpans())), "µs/command")
}

// BenchmarkGateways applies each second's readings as tidy gateways divide a fleet, and as those do
// whose devices lie all over a plant.
func BenchmarkGateways(b *testing.B) {
	const plantDevices = 8 * lineDevices
	for _, name := range []string{"tidy", "scattered", "float32", "statuses"} {
		b.Run(name, func(b *testing.B) {
			p := newPlant(b, *benchLines*lineDevices)
			if name == "float32" {
				p.round = func(value float64) float64 { return float64(float32(value)) }
			}
			if name == "statuses" {
				p.text = &backend.Detail{Text: "Good", IsText: true}
			}
			p.run(5*time.Minute, time.Minute)
			for devices := range slices.Chunk(p.devices, plantDevices) {
				if name == "scattered" {
					p.random.Shuffle(len(devices), reflect.Swapper(devices))
				}
				for served := range slices.Chunk(devices, gatewayDevices) {
					slices.Sort(served)
				}
			}
			p.applying, p.readings = 0, 0
			// The label lets a profile leave out the load before.
			pprof.Do(b.Context(), pprof.Labels("gateways", name), func(context.Context) {
				for b.Loop() {
					p.run(time.Second, time.Second)
				}
			})
			b.ReportMetric(float64(p.applying)/float64(p.readings), "ns/reading")
		})
	}
}

// BenchmarkNewSensors gives one device a hundred new sensors in each command.
func BenchmarkNewSensors(b *testing.B) {
	p, readings := newPlant(b, 1), make([]backend.Reading, 100)
	for b.Loop() {
		for i := range readings {
			readings[i] = backend.Reading{Table: readingsTable, Device: p.devices[0], Sensor: fmt.Sprint(p.random.Uint64()), Time: epoch}
		}
		p.Apply(1, command.EncodeReadings(nil, readings))
	}
	b.ReportMetric(float64(p.Size().Sensors), "sensors")
}
