package mqtt

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"
	"google.golang.org/protobuf/encoding/protowire"

	"shoal/internal/tools/bridge"
)

// The numbers of the fields of Sparkplug B's messages that are read, from its specification.
const (
	payloadTime, payloadMetric, payloadSeq, payloadUUID, payloadBody = 1, 2, 3, 4, 5

	metricName, metricAlias, metricTime, metricType, metricHistorical, metricTransient, metricNull, metricProperties = 1, 2, 3, 4, 5, 6, 7, 9
	metricInt, metricLong, metricFloat, metricDouble, metricBool, metricString, metricTemplate, metricLastValue      = 10, 11, 12, 13, 14, 15, 18, 19

	templateMetric, templateIsDefinition = 2, 5
	propertyKey, propertyValue           = 1, 2
	propertyInt, propertyLong            = 3, 4
)

// The data types that matter. Those from int8Type to int64Type are signed.
const int8Type, int64Type, booleanType, lastPlainType, templateType = 1, 4, 11, 15, 19

// maxUnpacked bounds the size of a payload that came compressed.
const maxUnpacked = 32 << 20

var errNotSparkplug = errors.New("the message is not a Sparkplug B payload")

// field is one of a protobuf message. It has a number or bytes.
type field struct {
	id     protowire.Number
	number uint64
	bytes  []byte
}

func eachField(message []byte, visit func(field)) error {
	for len(message) > 0 {
		id, kind, size := protowire.ConsumeTag(message)
		if size < 0 {
			return errNotSparkplug
		}
		f, rest := field{id: id}, message[size:]
		switch kind {
		case protowire.VarintType:
			f.number, size = protowire.ConsumeVarint(rest)
		case protowire.Fixed64Type:
			f.number, size = protowire.ConsumeFixed64(rest)
		case protowire.Fixed32Type:
			var bits uint32
			bits, size = protowire.ConsumeFixed32(rest)
			f.number = uint64(bits)
		case protowire.BytesType:
			f.bytes, size = protowire.ConsumeBytes(rest)
		default:
			size = -1
		}
		if size < 0 {
			return errNotSparkplug
		}
		visit(f)
		message = rest[size:]
	}
	return nil
}

type payload struct {
	millis, seq uint64
	hasSeq      bool
	metrics     []metric
}

type metric struct {
	name                    []byte
	alias, millis, dataType uint64
	// value has the id 0 if there is none.
	value                             field
	quality                           int32
	hasAlias, hasQuality              bool
	isHistorical, isTransient, isNull bool
	// isDamaged says that it could not be read. Its value then has all its bytes.
	isDamaged bool
}

func parseMetric(data []byte) (m metric) {
	if m.parse(data) != nil {
		return metric{isDamaged: true, value: field{bytes: data}}
	}
	return m
}

// parse reads a payload, and keeps parts of data.
func (p *payload) parse(data []byte, mayBePacked bool) error {
	var isPacked bool
	var body []byte
	*p = payload{metrics: p.metrics[:0]}
	err := eachField(data, func(f field) {
		switch f.id {
		case payloadTime:
			p.millis = f.number
		case payloadSeq:
			p.seq, p.hasSeq = f.number, true
		case payloadUUID:
			isPacked = string(f.bytes) == "SPBV1.0_COMPRESSED"
		case payloadBody:
			body = f.bytes
		case payloadMetric:
			p.metrics = append(p.metrics, parseMetric(f.bytes))
		}
	})
	if err != nil || !isPacked || !mayBePacked {
		return err
	}
	var packed io.Reader
	if len(p.metrics) > 0 && strings.EqualFold(string(p.metrics[0].value.bytes), "gzip") {
		packed, err = gzip.NewReader(bytes.NewReader(body))
	} else {
		packed, err = zlib.NewReader(bytes.NewReader(body))
	}
	if err == nil {
		body, err = io.ReadAll(io.LimitReader(packed, maxUnpacked+1))
	}
	if err != nil || len(body) > maxUnpacked {
		return fmt.Errorf("the compressed payload is damaged, or has over %d MiB", maxUnpacked>>20)
	}
	return p.parse(body, false)
}

func (m *metric) parse(data []byte) error {
	var properties []byte
	err := eachField(data, func(f field) {
		switch f.id {
		case metricName:
			m.name = f.bytes
		case metricAlias:
			m.alias, m.hasAlias = f.number, true
		case metricTime:
			m.millis = f.number
		case metricType:
			m.dataType = f.number
		case metricHistorical:
			m.isHistorical = f.number != 0
		case metricTransient:
			m.isTransient = f.number != 0
		case metricNull:
			m.isNull = f.number != 0
		case metricProperties:
			properties = f.bytes
		default:
			if f.id >= metricInt && f.id <= metricLastValue {
				m.value = f
			}
		}
	})
	// Keys and values are two lists, in any order.
	keys, values, wanted := 0, 0, -1
	err = cmp.Or(err, eachField(properties, func(f field) {
		if f.id == propertyKey {
			if keys++; bytes.EqualFold(f.bytes, []byte("Quality")) {
				wanted = keys
			}
		}
	}))
	return cmp.Or(err, eachField(properties, func(f field) {
		if f.id != propertyValue {
			return
		} else if values++; values == wanted {
			_ = eachField(f.bytes, func(f field) {
				if f.id == propertyInt || f.id == propertyLong {
					m.quality, m.hasQuality = int32(f.number), true
				}
			})
		}
	}))
}

// members returns the metrics of a template's instance, and none of a definition.
func (m *metric) members() (members []metric, _ error) {
	var isDefinition bool
	err := eachField(m.value.bytes, func(f field) {
		if isDefinition = isDefinition || f.id == templateIsDefinition && f.number != 0; f.id == templateMetric {
			members = append(members, parseMetric(f.bytes))
		}
	})
	if isDefinition {
		members = nil
	}
	return members, err
}

// float returns 0 unless the value is a float or a double.
func (m *metric) float() float64 {
	switch m.value.id {
	case metricFloat:
		return float64(math.Float32frombits(uint32(m.value.number)))
	case metricDouble:
		return math.Float64frombits(m.value.number)
	}
	return 0
}

// status returns the text of a metric's quality, if it has one.
func (m *metric) status() string {
	switch {
	case !m.hasQuality:
		return ""
	case m.quality == 0:
		// A table may take 0 for OPC UA's good.
		return "0 (Bad)"
	}
	return strconv.Itoa(int(m.quality))
}

// appendValue appends a metric's value as line protocol has it. A negative integer comes as the unsigned one of the same bits.
func (m *metric) appendValue(dst []byte, dataType uint64) ([]byte, error) {
	switch number := m.value.number; m.value.id {
	case metricInt, metricLong:
		if dataType == 0 && number >= 1<<7 {
			return dst, errors.New("no birth has said whether the integer has a sign")
		} else if dataType < int8Type || dataType > int64Type {
			return append(strconv.AppendUint(dst, number, 10), 'u'), nil
		}
		unused := 64 - 8<<(dataType-int8Type)
		return append(strconv.AppendInt(dst, int64(number<<unused)>>unused, 10), 'i'), nil
	case metricFloat, metricDouble:
		// The shortest digits are those that the sender meant: 21.3, and not 21.299999237. But they would round a large counter.
		if m.value.id == metricFloat && math.Abs(m.float()) < 1<<24 {
			return strconv.AppendFloat(dst, m.float(), 'g', -1, 32), nil
		}
		return strconv.AppendFloat(dst, m.float(), 'g', -1, 64), nil
	case metricBool:
		return strconv.AppendBool(dst, number != 0), nil
	case metricString:
		return bridge.AppendString(dst, string(m.value.bytes)), nil
	}
	return dst, errors.New("bytes, arrays, files and data sets are no readings")
}

// rebirthRequest is the command that makes an edge node publish its births again.
func rebirthRequest(millis uint64) []byte {
	number := func(dst []byte, id protowire.Number, value uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(dst, id, protowire.VarintType), value)
	}
	command := protowire.AppendString(protowire.AppendTag(nil, metricName, protowire.BytesType), "Node Control/Rebirth")
	command = number(number(number(command, metricTime, millis), metricType, booleanType), metricBool, 1)
	return protowire.AppendBytes(protowire.AppendTag(number(nil, payloadTime, millis), payloadMetric, protowire.BytesType), command)
}
