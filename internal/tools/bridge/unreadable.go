package bridge

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/values/catalog"
)

// A message of which anything is refused is kept whole, as rejected texts of backend.StrayHost. Those are lines like any other,
// so the message is acknowledged only once the cluster has them.
//
// A wrong flag makes every message unreadable. So until some message has been read with the same flags, those that
// the broker keeps are left with it, and the next run gets them again.

const (
	// pieceBytes make a text that the cluster takes, in base64 that needs no padding.
	pieceBytes = backend.MaxTextBytes / 4 * 3
	// mostOriginBytes leaves room in a sensor's name for its fields.
	mostOriginBytes = 900
)

const unproven = "no message has been read with these flags yet, so those that cannot be read stay with the broker; " +
	"correct the flags or, if they are right, give --keep-unreadable"

// ErrLongString refuses the rest of one. Its start is rejected as inexact.
var ErrLongString = fmt.Errorf("a string has over %d KiB", backend.MaxTextBytes>>10)

// DecodeOrKeep decodes a message, and keeps all of it if any of it is refused.
func DecodeOrKeep(d Decoder, m *Message, out *Batch) {
	refused, untimed := out.Counts.Refused, out.untimed
	if d.Decode(m, out); out.Counts.Refused > refused {
		m.LacksOnlyTime = out.Counts.Refused-refused == out.untimed-untimed
		out.KeepWhole(m)
	}
}

// KeepWhole adds the lines that keep a message, with the cause of the last refusal.
func (b *Batch) KeepWhole(m *Message) {
	b.Lines = appendUnreadable(b.Lines, m, b.lastRefusal)
}

func appendUnreadable(lines []byte, m *Message, cause string) []byte {
	plant, line, device := backend.StrayHost.Names()
	origin := lineproto.Storable([]byte(m.Topic), mostOriginBytes)
	if CheckName(origin) != nil {
		origin = strconv.Quote(origin[:min(len(origin), mostOriginBytes/6)])
	}
	key, _ := AppendKey(unreadable.appendMark(nil), catalog.ReadingsTable, &[4]string{plant, line, device, origin})
	add := func(field, text string) {
		lines = AppendTime(AppendString(fmt.Appendf(append(lines, key...), " %s=", field), text), m.Arrived)
	}
	addWhole := func(field string, whole []byte) {
		if len(whole) <= backend.MaxTextBytes && utf8.Valid(whole) && bytes.IndexByte(whole, 0) < 0 {
			add(field, string(whole))
			return
		}
		for i, piece := range slices.Collect(slices.Chunk(whole, pieceBytes)) {
			add(fmt.Sprintf("%s.base64.%05d", field, i+1), base64.StdEncoding.EncodeToString(piece))
		}
	}
	add("cause", lineproto.Storable([]byte(cause), backend.MaxTextBytes))
	if addWhole("message", m.Payload); len(m.Key) > 0 {
		addWhole("key", m.Key)
	}
	return lines
}

// Digest stands for the settings that decide whether a message can be read, and for some more of a command's own.
func (s *Settings) Digest(more ...string) string {
	flags := fmt.Sprintf("%q %q %q %d %q %q", s.Format, s.Table, s.Names, s.Precision, s.Keys, more)
	return strconv.FormatUint(xxhash.Sum64String(flags), 36)
}

// Prove says that the flags are right, as when an earlier run has read a message with them. Any goroutine may call it.
func (p *Poster) Prove() { p.isProven.Store(true) }

// IsProven reports whether they are known to be. Any goroutine may call it.
func (p *Poster) IsProven() bool { return p.isProven.Load() }
