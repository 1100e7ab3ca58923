package changelog

import (
	"math"
	"slices"

	"shoal/internal/storage/block"
	"shoal/internal/values/wire"
)

// In the log of a table of readings, Old and New are packs. An entry has what one command did to the devices of one plant, and lies
// under the first of those. A reader takes whole plants, so it finds the entry wherever ranges are cut.

// A pack is full at packReadings, or at packTextBytes of texts.
const packReadings, packTextBytes = 8192, 1 << 20

// Readings is some of one sensor name, in a pack.
type Readings struct {
	Sensor string
	// Devices are positions among the pack's.
	Devices, Times []int64
	// Values is empty if there are Texts.
	Values []float64
	Texts  []string
}

// Packer collects readings, and stores each sensor name's side by side. It reuses its memory.
type Packer struct {
	devices deviceList

	sensors          []Readings
	positions        map[string]int
	count, textBytes int

	firsts, misses []int64
	encoder        block.Encoder
}

// Len counts the readings so far.
func (p *Packer) Len() int { return p.count }

// IsFull reports whether the pack should end.
func (p *Packer) IsFull() bool { return p.count >= packReadings || p.textBytes >= packTextBytes }

// column adds a time, and returns where its value goes.
func (p *Packer) column(device, sensor []byte, time int64) *Readings {
	position, known := p.positions[string(sensor)]
	if !known {
		if position = len(p.sensors); p.positions == nil {
			p.positions = map[string]int{}
		}
		if position < cap(p.sensors) {
			p.sensors = p.sensors[:position+1]
		} else {
			p.sensors = append(p.sensors, Readings{})
		}
		r := &p.sensors[position]
		*r = Readings{Sensor: string(sensor), Devices: r.Devices[:0], Times: r.Times[:0], Values: r.Values[:0]}
		p.positions[r.Sensor] = position
	}
	r := &p.sensors[position]
	r.Devices, r.Times = append(r.Devices, p.devices.add(device)), append(r.Times, time)
	p.count++
	return r
}

// Add adds a number.
func (p *Packer) Add(device, sensor []byte, time int64, value float64) {
	r := p.column(device, sensor, time)
	r.Values = append(r.Values, value)
}

// AddText adds a text. A pack has only numbers, or only texts.
func (p *Packer) AddText(device, sensor []byte, time int64, text string) {
	r := p.column(device, sensor, time)
	r.Texts, p.textBytes = append(r.Texts, text), p.textBytes+len(text)
}

// Finish returns the pack, and starts another.
func (p *Packer) Finish() []byte {
	p.firsts = resized(p.firsts, len(p.devices.steps))
	out := p.devices.finish(make([]byte, 0, 64+5*p.count))
	start := int64(0)
	if len(p.sensors) > 0 {
		start = p.sensors[0].Times[0]
	}
	out = wire.AppendUint(wire.AppendInt(out, start), len(p.sensors))
	clock := newPredictor(start, p.firsts)
	for i := range p.sensors {
		r := &p.sensors[i]
		out = wire.AppendUint(wire.AppendBytes(out, r.Sensor), len(r.Times))
		out = p.appendTimes(out, r, &clock)
		out = wire.AppendBool(block.AppendDifferences(out, r.Devices), r.Texts != nil)
		if r.Texts == nil {
			integers, scale := p.encoder.Integers(r.Values)
			out = appendIntegers(append(out, scale), integers)
		}
		for k, text := range r.Texts {
			if out = wire.AppendBool(out, k > 0 && text == r.Texts[k-1]); k == 0 || text != r.Texts[k-1] {
				out = wire.AppendBytes(out, text)
			}
		}
		r.Texts = nil
	}
	clear(p.positions)
	p.sensors, p.count, p.textBytes = p.sensors[:0], 0, 0
	return out
}

// A list is stored as the misses of a guess at each number or, where those would be larger, as its distances from its middle.
// One sensor's readings follow their neighbours, and those of many devices do not.

// center subtracts their middle from some numbers, if that leaves them smaller than some misses are. It keeps them multiples of a unit.
func center(numbers []int64, misses float64, unit int64) (middle int64, centered bool) {
	low, high := slices.Min(numbers), slices.Max(numbers)
	if misses <= (float64(high)-float64(low))*float64(len(numbers))/4 {
		return 0, false
	}
	middle = low + int64(uint64(high-low)/2)/unit*unit
	for i := range numbers {
		numbers[i] -= middle
	}
	return middle, true
}

func (p *Packer) appendTimes(out []byte, r *Readings, clock *predictor) []byte {
	p.misses = resized(p.misses, len(r.Times))
	missed := 0.0
	for i, time := range r.Times {
		p.misses[i] = time - clock.expect(r.Devices, i)
		missed += math.Abs(float64(p.misses[i]))
		clock.learn(r.Devices, i, time)
	}
	numbers := p.misses
	middle, centered := center(r.Times, missed, block.TimeUnit(r.Times))
	if out = wire.AppendBool(out, centered); centered {
		out, numbers = wire.AppendInt(out, middle-clock.start), r.Times
	}
	return block.AppendNumbers(wire.AppendInt(out, block.ToTicks(numbers)), numbers)
}

func appendIntegers(out []byte, integers []int64) []byte {
	missed := 0.0
	for i := 1; i < len(integers); i++ {
		missed += math.Abs(float64(integers[i] - integers[i-1]))
	}
	if middle, centered := center(integers, missed, 1); centered {
		return block.AppendNumbers(wire.AppendInt(wire.AppendBool(out, true), middle), integers)
	}
	return block.AppendDifferences(wire.AppendBool(out, false), integers)
}

func readIntegers(in *wire.Reader, integers []int64) {
	if !in.Bool() {
		block.ReadDifferences(in, integers)
		return
	}
	middle := in.Int()
	block.ReadNumbers(in, integers)
	for i := range integers {
		integers[i] += middle
	}
}

// predictor guesses the times of a pack's readings. A sensor keeps its period, and a device's sensors report together.
type predictor struct {
	// first has the first time of each device, less start, and plus 1 if it is not below that. So 0 is for none.
	first            []int64
	start            int64
	previous, period int64
}

func newPredictor(start int64, zeros []int64) predictor {
	return predictor{first: zeros, start: start, previous: start}
}

func (p *predictor) expect(devices []int64, i int) int64 {
	switch first := p.first[devices[i]]; {
	case i > 0 && devices[i] == devices[i-1]:
		return p.previous + p.period
	case first > 0:
		return p.start + first - 1
	case first < 0:
		return p.start + first
	}
	return p.previous
}

func (p *predictor) learn(devices []int64, i int, time int64) {
	if i > 0 && devices[i] == devices[i-1] {
		p.period = time - p.previous
	} else if first := &p.first[devices[i]]; *first == 0 {
		if *first = time - p.start; *first >= 0 {
			*first++
		}
	}
	p.previous = time
}

// Unpack visits a pack's readings by their sensor names. devices has the keys of the pack's. The lists of a Readings are valid only during its visit.
func Unpack(pack []byte, visit func(devices []string, r *Readings) error) error {
	in := wire.NewReader(pack)
	devices := readDevices(&in)
	clock := newPredictor(in.Int(), make([]int64, len(devices)))
	var r Readings
	var integers []int64
	for range in.Count() {
		r.Sensor = in.Text()
		count := readLength(&in)
		r.Times, r.Devices, r.Values, r.Texts = resized(r.Times, count), resized(r.Devices, count), r.Values[:0], r.Texts[:0]
		middle, centered := clock.start, in.Bool()
		if centered {
			middle += in.Int()
		}
		unit := in.Int()
		block.ReadNumbers(&in, r.Times)
		block.ReadDifferences(&in, r.Devices)
		for i, device := range r.Devices {
			if device < 0 || device >= int64(len(devices)) {
				return wire.ErrMalformed
			}
			if r.Times[i] *= unit; centered {
				r.Times[i] += middle
			} else {
				r.Times[i] += clock.expect(r.Devices, i)
			}
			clock.learn(r.Devices, i, r.Times[i])
		}
		if in.Bool() {
			r.Texts = readTexts(&in, r.Texts, count)
		} else {
			scale := in.Byte()
			integers, r.Values = resized(integers, count), resized(r.Values, count)
			readIntegers(&in, integers)
			block.Values(r.Values, integers, scale)
		}
		if in.Err() != nil {
			break
		}
		if err := visit(devices, &r); err != nil {
			return err
		}
	}
	return in.End()
}

// readLength reads that of a list of numbers, of which a batch takes at least a byte.
func readLength(in *wire.Reader) int {
	count := in.Uint()
	if count > uint64(in.Len())*block.BatchNumbers {
		in.Fail()
		return 0
	}
	return int(count)
}

func resized[T any](list []T, length int) []T { return append(list[:0], make([]T, length)...) }

func readTexts(in *wire.Reader, texts []string, count int) []string {
	last := ""
	for range count {
		if !in.Bool() {
			last = in.Text()
		}
		texts = append(texts, last)
	}
	return texts
}
