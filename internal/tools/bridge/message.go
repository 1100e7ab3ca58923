package bridge

import "cmp"

// The positions of names in naming.Parts.
const (
	PlantName = iota
	LineName
	DeviceName
	SensorName
)

// Decoder turns messages into lines.
type Decoder interface {
	Decode(m *Message, out *Batch)
}

// Message is one that a broker has sent.
type Message struct {
	// Topic names it in refusals.
	Topic   string
	Payload []byte
	Source  *Source
	// Retained says that it was published at some unknown time.
	Retained bool
	// Arrived is the time of readings that have none, in Unix nanoseconds. It is a whole microsecond.
	Arrived int64
	// CountsFromArrival is set by a Decoder that has made other times of Arrived.
	CountsFromArrival bool
}

// Source holds the names of a topic's readings. Those that the topic does not give are the defaults, and may be empty.
type Source struct {
	names [4]string
	// isGiven marks those that it gives. ByWildcards says that it does so with no placeholders.
	isGiven     [4]bool
	ByWildcards bool
	// Spare joins the levels under wildcards that give no name. They name a value that has no other.
	Spare string
	// clock is its sender's.
	clock *localClock
}

// Give takes the names that a topic has, and defaults for the others.
func (s *Source) Give(names, defaults [4]string) {
	s.clock = new(localClock)
	for part, name := range names {
		s.names[part], s.isGiven[part] = cmp.Or(name, defaults[part]), name != ""
	}
}
