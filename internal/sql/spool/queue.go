package spool

import (
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"strings"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
)

const (
	// AsideAfter is how long a request queues on the strength of its first readings.
	AsideAfter = 150 * time.Millisecond
	// maxSampled bounds the devices that stand for a request.
	maxSampled = 2048
)

// ErrStillQueueing means that a request has given up its place. Any of its readings may be for a range without
// a majority, so it is to read them ahead into a file, and queue again with a Sample of them all.
var ErrStillQueueing = errors.New("the request's turn did not come at once")

// AwaitBriefly waits for a turn, and returns ErrStillQueueing after AsideAfter.
func AwaitBriefly(ctx context.Context, await func(context.Context) (backend.Turn, error)) (backend.Turn, error) {
	brief, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(AsideAfter, cancel)
	turn, err := await(brief)
	if !timer.Stop() && errors.Is(err, context.Canceled) {
		err = ErrStillQueueing
	}
	return turn, err
}

// Sample keeps all the devices that it is given, or an even share of them if they are too many.
type Sample struct {
	seed maphash.Seed
	// kept holds those whose hashes have no bit of mask.
	kept map[keys.Key]bool
	mask uint64
}

// NewSample returns an empty Sample.
func NewSample() *Sample { return &Sample{seed: maphash.MakeSeed(), kept: map[keys.Key]bool{}} }

func (s *Sample) omits(device keys.Key, _ bool) bool {
	return maphash.String(s.seed, string(device))&s.mask != 0
}

// Add notes the devices of some readings.
func (s *Sample) Add(readings []backend.Reading) {
	for i := range readings {
		if device := readings[i].Device; !s.kept[device] && !s.omits(device, true) {
			s.kept[keys.Key(strings.Clone(string(device)))] = true
		}
		if len(s.kept) > maxSampled {
			s.mask = s.mask<<1 | 1
			maps.DeleteFunc(s.kept, s.omits)
		}
	}
}

// Readings returns a reading for each device, with nothing else set.
func (s *Sample) Readings() []backend.Reading {
	sample := make([]backend.Reading, 0, len(s.kept))
	for device := range s.kept {
		sample = append(sample, backend.Reading{Device: device})
	}
	return sample
}
