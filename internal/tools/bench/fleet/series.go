package fleet

import (
	"iter"
	"math"

	"shoal/internal/tools/bench/workload"
)

// Series is the readings of one sensor of one device.
//
// Time is divided into slots of one step. Every stride-th slot has a reading,
// and so has every slot that starts while the device is hot. A reading lies up
// to jitter after its slot's start, and jitter < step keeps them in order.
type Series struct {
	key    uint64
	start  Time // of slot 0
	step   Time
	jitter Time
	stride int64
	hot    []interval
	sensor *workload.Sensor
}

// Reading is one sample.
type Reading struct {
	Time Time
	// Thousandths is the value times 1,000, which makes sums exact.
	Thousandths int64
}

// Series returns one sensor of a device of line.
func (f *Fleet) Series(line *Line, device, sensor int) Series {
	s := Series{step: line.steps[sensor], stride: int64(f.Workload.HotSpot.WriteFactor), sensor: &f.Sensors[sensor]}
	s.jitter = min(2*Time(f.Workload.Writes.Jitter.Milliseconds())*Millisecond, s.step-Millisecond)
	s.MoveTo(f, device, sensor)
	return s
}

// MoveTo makes s the same sensor of another device of its line.
func (s *Series) MoveTo(f *Fleet, device, sensor int) {
	s.key = f.keyOf(device, sensor)
	s.start = f.Origin + Millisecond + s.phaseOf(s.key)
	if s.stride > 1 {
		s.hot = f.heat[device]
	}
}

func (f *Fleet) keyOf(device, sensor int) uint64 {
	return mix(f.seriesKey + uint64(device*len(f.Sensors)+sensor))
}

func (s *Series) phaseOf(key uint64) Time {
	return Time(scale(uint32(key), int64(s.step/Millisecond)*s.stride)) * Millisecond
}

// scale maps a random number to [0, n).
func scale(random uint32, n int64) int64 { return int64(uint64(random) * uint64(n) >> 32) }

func (s *Series) timeOf(slot int64, random uint64) Time {
	return s.start + Time(slot)*s.step + Time(scale(uint32(random), int64(s.jitter/Millisecond)+1))*Millisecond
}

// slotAfter returns the first slot whose reading, if it has one, is later than t.
func (s *Series) slotAfter(t Time) int64 {
	if t < s.start {
		return 0
	}
	slot, into := int64((t-s.start)/s.step), (t-s.start)%s.step
	if into < s.jitter && s.timeOf(slot, mix(s.key+uint64(slot))) > t {
		return slot
	}
	return slot + 1
}

// hotSlots returns the slots that start within an interval.
func (s *Series) hotSlots(hot interval) (first, end int64) {
	return int64((hot.from - s.start + s.step - 1) / s.step), int64((hot.to - s.start + s.step - 1) / s.step)
}

// Count returns the number of readings later than after and no later than until.
func (s *Series) Count(after, until Time) int64 {
	if until <= after {
		return 0
	}
	first, end := s.slotAfter(after), s.slotAfter(until)
	if s.stride == 1 {
		return end - first
	}
	regular := func(first, end int64) int64 { return (end+s.stride-1)/s.stride - (first+s.stride-1)/s.stride }
	count := regular(first, end)
	for _, hot := range s.hot {
		hotFirst, hotEnd := s.hotSlots(hot)
		if from, to := max(first, hotFirst), min(end, hotEnd); from < to {
			count += to - from - regular(from, to)
		}
	}
	return count
}

// CountBuckets adds to counts[i] the readings that Count counts from first+i*width on, and before
// the next such time. No reading that is counted may be before first, or past the last bucket.
func (s *Series) CountBuckets(after, until, first, width Time, counts []int64) {
	bucket := max(after-first, 0) / width
	last := first + (bucket+1)*width - 1
	if last < until && s.stride == 1 && last >= s.start {
		// This is slotAfter for one bucket's end after another, without dividing.
		slot, into := int64((last-s.start)/s.step), (last-s.start)%s.step
		slots, rest := int64(width/s.step), width%s.step
		for counted := s.slotAfter(after); last < until; bucket, after, last = bucket+1, last, last+width {
			next := slot + 1
			if into < s.jitter && s.timeOf(slot, mix(s.key+uint64(slot))) > last {
				next = slot
			}
			counts[bucket], counted = counts[bucket]+next-counted, next
			slot, into = slot+slots, into+rest
			if into >= s.step {
				slot, into = slot+1, into-s.step
			}
		}
	}
	for ; after < until; bucket, after, last = bucket+1, last, last+width {
		counts[bucket] += s.Count(after, min(last, until))
	}
}

// Newest returns the time of the last reading that is no later than until.
// There must be one.
func (s *Series) Newest(until Time) Time {
	slot := s.slotAfter(until) - 1
	for s.nextFilled(slot) != slot {
		slot--
	}
	return s.timeOf(slot, mix(s.key+uint64(slot)))
}

// nextFilled returns the first slot from slot on that has a reading.
func (s *Series) nextFilled(slot int64) int64 {
	if s.stride == 1 {
		return slot
	}
	next := (slot + s.stride - 1) / s.stride * s.stride
	for _, hot := range s.hot {
		if first, end := s.hotSlots(hot); slot < end && first < end {
			next = min(next, max(slot, first))
		}
	}
	return next
}

// Readings yields, in order, the readings that Count counts.
func (s *Series) Readings(after, until Time) iter.Seq[Reading] {
	return func(yield func(Reading) bool) {
		slot, end := s.nextFilled(s.slotAfter(after)), s.slotAfter(until)
		if slot >= end {
			return
		}
		signal := s.signal()
		for ; slot < end; slot = s.nextFilled(slot + 1) {
			random := mix(s.key + uint64(slot))
			if !yield(Reading{s.timeOf(slot, random), signal.at(slot, random)}) {
				return
			}
		}
	}
}

// signal gives a series' values, in thousandths. It uses only integers, so
// that machines of different architectures agree on every digit.
type signal struct {
	base, drift, noise int64
	// angle is the wave's position at slot 0, as a share of 2^32.
	angle, anglePerSlot uint32
}

func (s *Series) signal() signal {
	thousandths := func(value float64) int64 { return int64(math.Round(value * 1000)) }
	a, b := mix(^s.key), mix(^s.key-1)
	spread := thousandths(s.sensor.Spread)
	wavelength := 20*60*Second + Time(scale(uint32(b), 40*60))*Second
	return signal{
		base:         thousandths(s.sensor.Mean) - spread + scale(uint32(a), 2*spread+1),
		drift:        thousandths(s.sensor.Drift),
		noise:        thousandths(s.sensor.Noise),
		angle:        uint32(a >> 32),
		anglePerSlot: uint32(s.step << 28 / wavelength << 4),
	}
}

// at uses the upper half of random; the lower half is the timestamp's jitter.
func (g signal) at(slot int64, random uint64) int64 {
	x := int64(int32(g.angle+uint32(slot)*g.anglePerSlot)) >> 16 // -2^15 to 2^15
	wave := x * (1<<15 - max(x, -x)) >> 12                       // two parabolas, -2^16 to 2^16
	noise := int64(random>>48) + int64(random>>32&0xffff) - 1<<16
	return g.base + (wave*g.drift+noise*g.noise)>>16
}
