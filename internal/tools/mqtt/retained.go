package mqtt

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	savedFile = "saved"
	// mostSavedTopics bounds how many topics are remembered. Each adds pausePerTopic to the time between two files.
	mostSavedTopics, pausePerTopic = 1 << 20, 100 * time.Microsecond
	// mostTies bounds the messages of one time that are remembered for a topic.
	mostTies = 1024
)

// fingerprint stands for a message in any run.
type fingerprint struct{ topic, payload uint64 }

func (m *message) fingerprint() fingerprint {
	return fingerprint{xxhash.Sum64String(m.topic), xxhash.Sum64(m.payload)}
}

// trace stands for a message that has been decoded. Its time is the newest that its sender gave, or 0. isTimed says that each line has such a time.
type trace struct {
	fingerprint
	time                int64
	isTimed, isRetained bool
}

// lastSaved knows what has been saved of each topic, whose retained message MQTT 3.1.1 sends again with each subscription.
// The mark "retained" cannot tell by itself: a message has it too if it has queued at the broker, or was published while nothing was kept.
type lastSaved struct {
	topics     map[uint64]savedTopic
	hasChanged bool
	listedAt   time.Time
}

// savedTopic has the hashes of a topic's last message, and of its last that was marked as retained.
type savedTopic struct {
	Payload  uint64
	Retained uint64 `json:",omitzero"`
	frontier
	// HasGap says that the session may have lacked the topic at some time since one of its messages was last marked.
	HasGap bool `json:",omitzero"`
	// passed is what the frontier was when the connection began. marked is the hash of its first message that was marked as retained.
	passed frontier
	marked uint64
}

// frontier is the newest time of some messages, or 0, and part of the hash of each that has it.
type frontier struct {
	Newest int64
	Ties   []uint32
}

// mayCover reports whether a message can be one of them.
func (f frontier) mayCover(t trace) bool {
	return t.time < f.Newest || t.time == f.Newest && (len(f.Ties) == mostTies || slices.Contains(f.Ties, uint32(t.payload)))
}

// advance adds a message, and reports whether that is a change. It leaves copies as they are.
func (f *frontier) advance(t trace) bool {
	if t.time == 0 || f.mayCover(t) {
		return false
	}
	if t.time > f.Newest {
		*f = frontier{Newest: t.time}
	}
	f.Ties = append(f.Ties, uint32(t.payload))
	return true
}

func (l *lastSaved) has(f fingerprint) bool {
	last := l.topics[f.topic]
	return last.Payload == f.payload || last.Retained == f.payload
}

func (l *lastSaved) connect() {
	for topic, last := range l.topics {
		last.passed, last.marked = last.frontier, 0
		l.topics[topic] = last
	}
}

// mayBeReplay takes a message that is marked as retained. If it returns true and a subscription has brought the message, a session with no gap has had it:
// that got the topic's retained message before its others, and then each that was published. The times guard against a broker that has dropped some.
func (l *lastSaved) mayBeReplay(t trace) bool {
	last, isKnown := l.topics[t.topic]
	if last.marked = cmp.Or(last.marked, t.payload); isKnown {
		l.topics[t.topic] = last
	}
	return t.time > 0 && last.passed.mayCover(t) && last.marked == t.payload
}

func (l *lastSaved) note(t trace) {
	if l.topics == nil {
		l.topics = map[uint64]savedTopic{}
	}
	last, isKnown := l.topics[t.topic]
	next := last
	if next.Payload = t.payload; t.isRetained {
		next.Retained, next.HasGap = t.payload, false
	}
	differs := next.advance(t) || next.Payload != last.Payload || next.Retained != last.Retained || next.HasGap != last.HasGap
	if differs && (isKnown || len(l.topics) < mostSavedTopics) {
		l.topics[t.topic], l.hasChanged = next, true
	}
}

func (l *lastSaved) noteGap() {
	for topic, last := range l.topics {
		last.HasGap = true
		l.topics[topic], l.hasChanged = last, true
	}
}

// files returns what is due to be written. A file that is behind only lets a message be saved again.
func (l *lastSaved) files(isLast bool) map[string][]byte {
	if !l.hasChanged || !isLast && time.Since(l.listedAt) < pausePerTopic*time.Duration(len(l.topics)) {
		return nil
	}
	list, _ := json.Marshal(l.topics)
	l.hasChanged, l.listedAt = false, time.Now()
	return map[string][]byte{savedFile: list}
}
