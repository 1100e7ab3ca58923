package bench

import (
	"bytes"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"shoal/internal/tools/bench/fleet"
)

// encoder holds the buffers of one request.
type encoder struct {
	text, prefix []byte
	counters     []fleet.Counter
	packed       bytes.Buffer
}

// encoders lends out buffers, and the far larger compressors.
type encoders struct {
	buffers, compressors sync.Pool
	// large has a place for each large request that may be encoded at once. Real gateways have processors
	// of their own, so a crowd of backlogs must not delay this client's queries.
	large chan struct{}
}

func newEncoders() *encoders {
	return &encoders{
		large:   make(chan struct{}, max(runtime.GOMAXPROCS(0)/8, 1)),
		buffers: sync.Pool{New: func() any { return new(encoder) }},
		compressors: sync.Pool{New: func() any {
			compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
			return compressor
		}},
	}
}

func (p *encoders) get() *encoder  { return p.buffers.Get().(*encoder) }
func (p *encoders) put(e *encoder) { p.buffers.Put(e) }

// compress returns e's text, gzipped.
func (p *encoders) compress(e *encoder) []byte {
	compressor := p.compressors.Get().(*gzip.Writer)
	defer p.compressors.Put(compressor)
	e.packed.Reset()
	compressor.Reset(&e.packed)
	// Writing to a bytes.Buffer does not fail.
	_, _ = compressor.Write(e.text)
	_ = compressor.Close()
	return e.packed.Bytes()
}

// encodeLines writes readings as line protocol, and returns their number.
func (e *encoder) encodeLines(f *fleet.Fleet, gateway *fleet.Gateway, after, until fleet.Time) int64 {
	separators := [...]string{"readings,plant=", ",line=", ",device=", ",sensor=", " value="}
	return e.encode(f, gateway, after, until, separators, func(text []byte, reading fleet.Reading) []byte {
		text = append(appendThousandths(text, reading.Thousandths), ' ')
		return append(strconv.AppendInt(text, int64(reading.Time), 10), "000"...)
	})
}

// encodeRows writes readings in COPY's text format, and returns their number.
func (e *encoder) encodeRows(f *fleet.Fleet, gateway *fleet.Gateway, after, until fleet.Time) int64 {
	separators := [...]string{"", "\t", "\t", "\t", "\t"}
	return e.encode(f, gateway, after, until, separators, func(text []byte, reading fleet.Reading) []byte {
		text = append(reading.Time.UTC().AppendFormat(text, time.RFC3339Nano), '\t')
		return appendThousandths(text, reading.Thousandths)
	})
}

// encodeInsert writes readings as one INSERT, and returns their number.
func (e *encoder) encodeInsert(f *fleet.Fleet, gateway *fleet.Gateway, after, until fleet.Time) int64 {
	separators := [...]string{",('", "','", "','", "','", "','"}
	count := e.encode(f, gateway, after, until, separators, func(text []byte, reading fleet.Reading) []byte {
		text = append(reading.Time.UTC().AppendFormat(text, time.RFC3339Nano), "',"...)
		return append(appendThousandths(text, reading.Thousandths), ')')
	})
	e.text = slices.Replace(e.text, 0, min(1, len(e.text)), []byte("INSERT INTO readings VALUES ")...)
	return count
}

// encode starts each line with the four names between the five separators.
func (e *encoder) encode(f *fleet.Fleet, gateway *fleet.Gateway, after, until fleet.Time,
	separators [5]string, finish func([]byte, fleet.Reading) []byte) int64 {
	e.text = e.text[:0]
	var count int64
	line := new(fleet.Line)
	for _, number := range gateway.Devices {
		device := int(number)
		if device < line.First || device >= line.End {
			line, e.counters = f.LineOf(device), e.counters[:0]
			for sensor := range f.Sensors {
				e.counters = append(e.counters, f.Counter(line, sensor, after, until))
			}
		}
		plantName, lineName, deviceName := f.Names(line, device)
		for sensor, sensorName := range f.SensorNames {
			if e.counters[sensor].Count(device) == 0 {
				continue
			}
			series := e.counters[sensor].Series(device)
			e.prefix = e.prefix[:0]
			for reading := range series.Readings(after, until) {
				if len(e.prefix) == 0 {
					for i, name := range [...]string{plantName, lineName, deviceName, sensorName, ""} {
						e.prefix = append(append(e.prefix, separators[i]...), name...)
					}
				}
				e.text = append(finish(append(e.text, e.prefix...), reading), '\n')
				count++
			}
		}
	}
	return count
}

// appendThousandths is several times faster than formatting the float.
func appendThousandths(text []byte, value int64) []byte {
	if value < 0 {
		text, value = append(text, '-'), -value
	}
	text = strconv.AppendInt(text, value/1000, 10)
	return append(text, '.', byte('0'+value/100%10), byte('0'+value/10%10), byte('0'+value%10))
}
