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
	// Topic names it in refusals, and where it is kept whole.
	Topic string
	// Key is only kept with it.
	Payload, Key []byte
	Source       *Source
	// Retained says that it was published at some unknown time, so that its readings with no time are refused.
	// With Unstamped, as of a record of Kafka that has no sound timestamp, those are in doubt.
	Retained, Unstamped bool
	// Arrived is the time of readings that have none, in Unix nanoseconds. It is a whole microsecond.
	Arrived int64
	// Follows is the newest time that an earlier run has saved of its topic, in Unix nanoseconds, or 0.
	Follows int64
	// CountsFromArrival is set by a Decoder that has made other times of Arrived.
	CountsFromArrival bool
	// LacksOnlyTime is set by DecodeOrKeep if it is refused, and for nothing but ErrRetained. No other flags would save it.
	LacksOnlyTime bool
	// Receipt is empty, or a field that no other message has. It is saved beside each reading whose time is made of Arrived.
	// If two messages give a sensor one time, the cluster then keeps a conflict, even where their readings are equal.
	Receipt []byte
}

// Source holds the names of a topic's readings. Those that the topic does not give are the defaults, and may be empty.
type Source struct {
	names [4]string
	// isGiven marks those that it gives. ByWildcards says that it does so with no placeholders.
	isGiven     [4]bool
	ByWildcards bool
	// Spare joins the levels under wildcards that give no name. They name a value that has no other.
	Spare string
	Tag   Tag
	// clock is its sender's.
	clock *localClock
}

// Tag is what a broker says of where a message is from, and no flag has explained. Unless its Value is empty, it is a label of all the readings.
type Tag struct {
	Key, Value string
	// Advice names the flags that explain it.
	Advice string
}

func (t *Tag) doubt() *doubt {
	return newDoubt(doubtfulName, t.Key, "the %s is %.100q, and was something else for the same sensor, so it may tell devices or sensors apart; %s", t.Value, t.Advice)
}

// Give takes the names that a topic has, and defaults for the others.
func (s *Source) Give(names, defaults [4]string) {
	s.clock = new(localClock)
	for part, name := range names {
		s.names[part], s.isGiven[part] = cmp.Or(name, defaults[part]), name != ""
	}
}
