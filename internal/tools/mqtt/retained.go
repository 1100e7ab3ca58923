package mqtt

import (
	"encoding/json"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	savedFile = "saved"
	// mostSavedTopics bounds how many topics are remembered. Each adds pausePerTopic to the time between two files.
	mostSavedTopics, pausePerTopic = 1 << 20, 100 * time.Microsecond
)

// fingerprint stands for a message in any run.
type fingerprint struct{ topic, payload uint64 }

func (m *message) fingerprint() fingerprint {
	return fingerprint{xxhash.Sum64String(m.topic), xxhash.Sum64(m.payload)}
}

// lastSaved knows the last saved message of each topic, which MQTT 3.1.1 sends again with each subscription if it is retained.
// The mark "retained" cannot tell: a message has it too if it has queued at the broker, or was published while nothing was kept.
type lastSaved struct {
	payloads   map[uint64]uint64
	hasChanged bool
	listedAt   time.Time
}

func (l *lastSaved) has(f fingerprint) bool { return l.payloads[f.topic] == f.payload }

func (l *lastSaved) note(f fingerprint) {
	if l.payloads == nil {
		l.payloads = map[uint64]uint64{}
	}
	if last, isKnown := l.payloads[f.topic]; last != f.payload && (isKnown || len(l.payloads) < mostSavedTopics) {
		l.payloads[f.topic], l.hasChanged = f.payload, true
	}
}

// files returns what is due to be written. A file that is behind only lets a message be saved again.
func (l *lastSaved) files(isLast bool) map[string][]byte {
	if !l.hasChanged || !isLast && time.Since(l.listedAt) < pausePerTopic*time.Duration(len(l.payloads)) {
		return nil
	}
	list, _ := json.Marshal(l.payloads)
	l.hasChanged, l.listedAt = false, time.Now()
	return map[string][]byte{savedFile: list}
}
