package bridge

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/tools/naming"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

// ErrRetained refuses readings that have no time.
var ErrRetained = errors.New("a reading has no timestamp, and the message is retained or unstamped, so its time is not known")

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
}

// Decode implements Decoder.
func (f LineFormat) Decode(m *Message, out *Batch) {
	names := &m.Source.names
	// Each message is cut by itself, so that a quote which one leaves open does not swallow the next.
	for text := append(m.Payload[:len(m.Payload):len(m.Payload)], '\n'); len(text) > 0; {
		length, _ := lineproto.EntryLength(text)
		entry := bytes.TrimSpace(text[:length])
		if text = text[length:]; len(entry) == 0 || entry[0] == '#' {
			continue
		}
		start := len(out.Lines)
		if err := f.appendEntry(out, m, entry, names); err != nil {
			out.Lines = out.Lines[:start]
			out.Refuse(m.Topic, entry, err)
		}
	}
}

func (f LineFormat) appendEntry(out *Batch, m *Message, entry []byte, names *[4]string) error {
	if err := out.CheckRoom(); err != nil {
		return err
	}
	start, keyEnd := len(out.Lines), 0
	for keyEnd < len(entry) && (entry[keyEnd] != ' ' || entry[keyEnd-1] == '\\') {
		keyEnd++
	}
	out.Lines = append(out.Lines, entry[:keyEnd]...)
	for part, tag := range [...]string{",plant=", ",line=", ",device=", ",sensor="} {
		if names[part] != "" && !bytes.Contains(entry[:keyEnd], []byte(tag)) {
			if err := CheckName(names[part]); err != nil {
				return err
			}
			out.Lines = AppendTag(out.Lines, naming.Parts[part], names[part])
		}
	}
	last := bytes.LastIndexByte(entry, ' ')
	switch stamp, err := strconv.ParseInt(string(entry[last+1:]), 10, 64); {
	case err == nil && last > keyEnd && stamp*int64(f.Precision)/int64(f.Precision) != stamp:
		return errors.New("the timestamp is too large for its unit; give --precision")
	case err == nil && last > keyEnd:
		out.Lines = AppendTime(append(out.Lines, entry[keyEnd:last]...), stamp*int64(f.Precision))
	case m.Retained:
		return ErrRetained
	default:
		out.Lines = AppendTime(appendReceipts(append(out.Lines, entry[keyEnd:]...), start, m.Receipt), m.Arrived)
	}
	if length, whole := lineproto.EntryLength(out.Lines[start:]); !whole || start+length != len(out.Lines) {
		return errors.New("a string is not closed")
	}
	return nil
}
