package mqtt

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

var errRetained = errors.New("the message is retained and has no timestamp, so its time is not known")

// checkName fails for a name that line protocol cannot spell, or that is too long.
func checkName(name string) error {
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
	for {
		at := strings.IndexAny(text, special)
		if at < 0 {
			return append(dst, text...)
		}
		dst, text = append(append(dst, text[:at]...), '\\', text[at]), text[at+1:]
	}
}

func appendName(dst []byte, name string) []byte { return appendEscaped(dst, name, ", =") }

// appendString cuts a text to what the cluster would keep of it, and a little more, so that it is still rejected as too long.
func appendString(dst []byte, text string) []byte {
	text = text[:min(len(text), backend.MaxTextBytes+utf8.UTFMax)]
	return append(appendEscaped(append(dst, '"'), text, `"\`), '"')
}

// appendTag appends nothing for an empty value.
func appendTag(dst []byte, key, value string) []byte {
	if value == "" {
		return dst
	}
	return appendName(append(append(append(dst, ','), key...), '='), value)
}

// appendKey appends the start of a line. The cluster refuses one that lacks a name, unless the token's tags give it.
func appendKey(dst []byte, table string, names *[4]string) (_ []byte, err error) {
	dst = appendEscaped(dst, table, ", ")
	for part, name := range names {
		if dst = appendTag(dst, naming.Parts[part], name); name != "" && err == nil {
			err = checkName(name)
		}
	}
	return dst, err
}

// appendStatus continues the start of a line that names no sensor with a status that has no reading.
func appendStatus(line []byte, sensor, status string) []byte {
	return appendString(append(appendTag(line, "sensor", quality.Sensor(sensor)), " value="...), status)
}

func appendTime(dst []byte, nanos int64) []byte {
	return append(strconv.AppendInt(append(dst, ' '), nanos, 10), '\n')
}

// lineFormat passes on line protocol. It adds the tags that the topic gives and a line lacks, and makes each timestamp one in nanoseconds.
type lineFormat struct {
	topics    *topics
	precision time.Duration
}

func (f *lineFormat) decode(m *message, out *batch) {
	names := &f.topics.names(m.topic).names
	// Each message is cut by itself, so that a quote which one leaves open does not swallow the next.
	for text := append(m.payload[:len(m.payload):len(m.payload)], '\n'); len(text) > 0; {
		length, _ := lineproto.EntryLength(text)
		entry := bytes.TrimSpace(text[:length])
		if text = text[length:]; len(entry) == 0 || entry[0] == '#' {
			continue
		}
		start := len(out.lines)
		if err := f.appendEntry(out, m, entry, names); err != nil {
			out.lines = out.lines[:start]
			out.refuse(m, entry, err)
		}
	}
}

func (f *lineFormat) appendEntry(out *batch, m *message, entry []byte, names *[4]string) error {
	if err := out.checkRoom(); err != nil {
		return err
	}
	start, keyEnd := len(out.lines), 0
	for keyEnd < len(entry) && (entry[keyEnd] != ' ' || entry[keyEnd-1] == '\\') {
		keyEnd++
	}
	out.lines = append(out.lines, entry[:keyEnd]...)
	for part, tag := range [...]string{",plant=", ",line=", ",device=", ",sensor="} {
		if names[part] != "" && !bytes.Contains(entry[:keyEnd], []byte(tag)) {
			if err := checkName(names[part]); err != nil {
				return err
			}
			out.lines = appendTag(out.lines, naming.Parts[part], names[part])
		}
	}
	last := bytes.LastIndexByte(entry, ' ')
	switch stamp, err := strconv.ParseInt(string(entry[last+1:]), 10, 64); {
	case err == nil && last > keyEnd && stamp*int64(f.precision)/int64(f.precision) != stamp:
		return errors.New("the timestamp is too large for its unit; give --precision")
	case err == nil && last > keyEnd:
		out.lines = appendTime(append(out.lines, entry[keyEnd:last]...), stamp*int64(f.precision))
	case m.retained:
		return errRetained
	default:
		out.lines = appendTime(append(out.lines, entry[keyEnd:]...), m.arrived)
	}
	if length, whole := lineproto.EntryLength(out.lines[start:]); !whole || start+length != len(out.lines) {
		return errors.New("a string is not closed")
	}
	return nil
}
