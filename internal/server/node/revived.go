package node

import (
	"errors"
	"io/fs"
	"maps"
	"sync"
	"time"

	"shoal/internal/system/durable"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

const revivedName, revivedVersion = "revived", 1

// revivedSpans lists those that a recovery has restarted from this node, and whose roll-ups have yet to be mended. Any goroutine may use it.
type revivedSpans struct {
	file durable.File
	mu   sync.Mutex
	// since has when each was added or loaded.
	since map[keys.Span]time.Time
}

// load must come first. The list can be used even if it fails.
func (r *revivedSpans) load(file durable.File) error {
	r.file, r.since = file, map[keys.Span]time.Time{}
	encoded, err := file.Read()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	in := wire.NewReader(encoded)
	for in.Len() > 0 {
		r.since[keys.ReadSpan(&in)] = time.Now()
	}
	return errors.Join(err, in.Err())
}

func (r *revivedSpans) list() map[keys.Span]time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.since)
}

// add lists a span, also in the file if it is to outlast a restart.
func (r *revivedSpans) add(span keys.Span, lasting bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.since[span] = time.Now(); !lasting {
		return nil
	}
	var encoded []byte
	for span := range r.since {
		encoded = keys.AppendSpan(encoded, span)
	}
	return r.file.Write(encoded)
}

// remove leaves a span that has been added again. The file goes with the last.
func (r *revivedSpans) remove(span keys.Span, since time.Time) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.since[span].Equal(since) {
		delete(r.since, span)
	}
	if len(r.since) > 0 {
		return nil
	}
	return r.file.Remove()
}
