package bridge

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/tools/naming"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

// ErrRetained refuses readings that have no time.
var ErrRetained = errors.New("a reading has no timestamp, and the message is retained, so its time is not known")

// CheckName fails for a name that line protocol cannot spell, or that is too long.
func CheckName(name string) error {
	// A byte that is not UTF-8 is stored as four.
	if len(name) > keys.MaxNameBytes/4 && len(lineproto.Storable([]byte(name), 2*keys.MaxNameBytes)) > keys.MaxNameBytes {
		return fmt.Errorf("the name that starts %.32q is over the limit of %d bytes", name, keys.MaxNameBytes)
	}
	return checkSpelling(name)
}

func checkSpelling(name string) error {
	if strings.HasSuffix(name, `\`) || name == "" || strings.ContainsFunc(name, func(r rune) bool { return r == '\n' || r == '\r' }) {
		return fmt.Errorf("the name %.100q is empty, has a line break or ends in a backslash", name)
	}
	return nil
}

func appendEscaped(dst []byte, text, special string) []byte {
	from := 0
	for at := range len(text) {
		// No other byte is special anywhere.
		if c := text[at]; (c <= ',' || c == '=' || c == '\\') && strings.IndexByte(special, c) >= 0 {
			dst, from = append(append(dst, text[from:at]...), '\\'), at
		}
	}
	return append(dst, text[from:]...)
}

func appendName(dst []byte, name string) []byte { return appendEscaped(dst, name, ", =") }

// AppendString cuts a text to what the cluster would keep of it, and a little more, so that it is still rejected as too long.
func AppendString(dst []byte, text string) []byte {
	text = text[:min(len(text), backend.MaxTextBytes+utf8.UTFMax)]
	return append(appendEscaped(append(dst, '"'), text, `"\`), '"')
}

// AppendTag appends nothing for an empty value.
func AppendTag(dst []byte, key, value string) []byte {
	if value == "" {
		return dst
	}
	return appendName(append(append(append(dst, ','), key...), '='), value)
}

// AppendKey appends the start of a line. The cluster refuses one that lacks a name, unless the token's tags give it.
func AppendKey(dst []byte, table string, names *[4]string) (_ []byte, err error) {
	dst = appendEscaped(dst, table, ", ")
	for part, name := range names {
		if dst = AppendTag(dst, naming.Parts[part], name); name != "" && err == nil {
			err = CheckName(name)
		}
	}
	return dst, err
}

// AppendStatus continues the start of a line that names no sensor with a status that has no reading.
func AppendStatus(line []byte, sensor, status string) []byte {
	return AppendString(append(AppendTag(line, "sensor", quality.Sensor(sensor)), " value="...), status)
}

// appendReceipts continues the line from start on with a Message's Receipt for each field.
// Its sensor is the field's, a dot and the receipt's key, however the line spells that.
func appendReceipts(lines []byte, start int, receipt []byte) []byte {
	if len(receipt) == 0 {
		return lines
	}
	for key, hasSensor := range lineproto.FieldKeys(lines[start:]) {
		// The field "value" adds nothing to a name that the line's tag or its token's map gives.
		isValue := string(key) == "value"
		if isValue {
			lines = append(append(lines, ','), receipt...)
		}
		if !isValue || !hasSensor {
			lines = append(append(appendName(append(lines, ','), string(key)), '.'), receipt...)
		}
	}
	return lines
}

// AppendTime ends a line.
func AppendTime(dst []byte, nanos int64) []byte {
	return append(strconv.AppendInt(append(dst, ' '), nanos, 10), '\n')
}

// LineFormat passes on line protocol. It adds the tags that the topic gives and a line lacks, and makes each timestamp one in nanoseconds.
type LineFormat struct {
	Precision time.Duration
	// Memory has the first Tag of each sensor. It may be nil if no message has one, or is Unstamped.
	Memory *Memory
}

// Decode implements Decoder.
func (f LineFormat) Decode(m *Message, out *Batch) {
	if start := bytes.TrimSpace(m.Payload); len(start) > 0 && (start[0] == '{' || start[0] == '[') && json.Valid(start) {
		out.Refuse(m.Topic, m.Payload, errors.New("the message is JSON, and not line protocol; give --format json"))
		return
	}
	// untimed has the lines that have got the message's time, if it may have another.
	var untimed map[string]bool
	// Each message is cut by itself, so that a quote which one leaves open does not swallow the next.
	for text := append(m.Payload[:len(m.Payload):len(m.Payload)], '\n'); len(text) > 0; {
		length, _ := lineproto.EntryLength(text)
		entry := bytes.TrimSpace(text[:length])
		if text = text[length:]; len(entry) == 0 || entry[0] == '#' {
			continue
		}
		start := len(out.Lines)
		isTimed, err := f.appendEntry(out, m, entry)
		if err == nil && !isTimed && untimed[string(entry)] {
			err = errors.New("the message has the same line twice with no timestamp, so the two would be one reading")
		}
		if err != nil {
			out.Lines = out.Lines[:start]
			out.Refuse(m.Topic, entry, err)
		} else if !isTimed && len(text) > 1 {
			if untimed == nil {
				untimed = map[string]bool{}
			}
			untimed[string(entry)] = true
		}
	}
}

// appendKey appends a line's measurement and tags, with the names that it lacks.
func (s *Source) appendKey(lines, key []byte) ([]byte, error) {
	lines = append(lines, key...)
	for part, tag := range [...]string{",plant=", ",line=", ",device=", ",sensor="} {
		if s.names[part] != "" && !bytes.Contains(key, []byte(tag)) {
			if err := CheckName(s.names[part]); err != nil {
				return lines, err
			}
			lines = AppendTag(lines, naming.Parts[part], s.names[part])
		}
	}
	return lines, nil
}

// checkTag takes an entry whose key ends a batch from start on. If one of its sensors has come under another Tag, it adds this one to the key.
func (f LineFormat) checkTag(out *Batch, m *Message, start int, entry []byte) *doubt {
	owner, answer := xxhash.Sum64(out.Lines[start:]), xxhash.Sum64String(m.Source.Tag.Value)
	for field := range lineproto.FieldKeys(entry) {
		if question := mix(owner, xxhash.Sum64(field)); !f.Memory.claim(question, answer) {
			if value := fmt.Sprintf("%.100s", m.Source.Tag.Value); checkSpelling(value) == nil {
				out.Lines = AppendTag(out.Lines, m.Source.Tag.Key, value)
			}
			return m.Source.Tag.doubt()
		}
	}
	return nil
}

func (f LineFormat) appendEntry(out *Batch, m *Message, entry []byte) (isTimed bool, err error) {
	if err := out.CheckRoom(); err != nil {
		return false, err
	} else if len(entry) > postBytes {
		return false, fmt.Errorf("a line is too large to post: the limit is %d MiB", postBytes>>20)
	}
	start, keyEnd := len(out.Lines), lineproto.KeyLength(entry)
	if out.Lines, err = m.Source.appendKey(out.Lines, entry[:keyEnd]); err != nil {
		return false, err
	}
	var d *doubt
	if m.Source.Tag.Value != "" {
		d = f.checkTag(out, m, start, entry)
	}
	last := bytes.LastIndexByte(entry, ' ')
	switch stamp, err := strconv.ParseInt(string(entry[last+1:]), 10, 64); {
	case err == nil && last > keyEnd && stamp*int64(f.Precision)/int64(f.Precision) != stamp:
		return false, errors.New("the timestamp is too large for its unit; give --precision")
	case err == nil && last > keyEnd:
		out.Lines, isTimed = AppendTime(append(out.Lines, entry[keyEnd:last]...), stamp*int64(f.Precision)), true
	case m.Retained:
		return false, ErrRetained
	default:
		out.Lines = AppendTime(appendReceipts(append(out.Lines, entry[keyEnd:]...), start, m.Receipt), m.Arrived)
		if m.Unstamped {
			d = doubtOfStamp
		}
	}
	if length, whole := lineproto.EntryLength(out.Lines[start:]); !whole || start+length != len(out.Lines) {
		return false, errors.New("a string is not closed")
	}
	if len(entry) > backend.MaxTextBytes && lineproto.LongestValue(entry) > backend.MaxTextBytes+len(`""`) {
		out.Refuse(m.Topic, entry, ErrLongString)
	}
	if d != nil {
		out.Lines = slices.Insert(out.Lines, start, d.reason.appendMark(nil)...)
		f.Memory.noted.note(out, m, d)
	}
	return isTimed, nil
}
