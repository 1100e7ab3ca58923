package lineproto

import (
	"bytes"
	"hash/maphash"
)

// maxSkimmed bounds the series that a Skimmer remembers.
const maxSkimmed = 1 << 12

var skimSeed = maphash.MakeSeed()

// Skimmer picks the few lines of a body that name all its devices, at far less than the cost of decoding it. The zero value is ready.
type Skimmer struct {
	seen   map[uint64]struct{}
	picked []byte
}

// Skim takes the body's next whole lines. It returns the first of each measurement and set of tags, and the
// last, whose time is usually the newest. The result is valid until the next call.
func (s *Skimmer) Skim(text []byte) []byte {
	// Only the decoder can tell where such lines and their tags end.
	if bytes.IndexByte(text, '"') >= 0 || bytes.IndexByte(text, '\\') >= 0 {
		return text
	}
	if s.picked = s.picked[:0]; s.seen == nil {
		s.seen = map[uint64]struct{}{}
	}
	rest := len(text)
	for line := range bytes.Lines(text) {
		series, _, _ := bytes.Cut(line, []byte(" "))
		hash := maphash.Bytes(skimSeed, series)
		_, seen := s.seen[hash]
		if rest -= len(line); !seen || len(series) == 0 || rest == 0 {
			s.picked = append(s.picked, line...)
		}
		if !seen && len(s.seen) < maxSkimmed {
			s.seen[hash] = struct{}{}
		}
	}
	return s.picked
}
