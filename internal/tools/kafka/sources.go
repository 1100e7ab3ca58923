package kafka

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"github.com/twmb/franz-go/pkg/kgo"

	"shoal/internal/tools/bridge"
	"shoal/internal/tools/naming"
)

// knownSources bounds how many topics' and keys' names are remembered, and longestKnownKey the length of such a key.
const knownSources, longestKnownKey = 200_000, 256

// sources finds the names that a record's topic and key give. Those of the topic come first.
type sources struct {
	written []string
	topics  []*naming.Pattern
	// key is nil if keys give no names.
	key *naming.Pattern
	// keysAreLabels says that nobody has said what they mean.
	keysAreLabels bool
	defaults      [4]string
	known         map[origin]*bridge.Source
}

type origin struct{ topic, key string }

func newSources(config *Config) (s *sources, err error) {
	s = &sources{written: config.Topics, defaults: config.Names}
	if len(config.Topics) == 0 || slices.Contains(config.Topics, "") {
		return nil, errors.New("name the topics, as in --topic telemetry or --topic 'plants.{plant}.{line}'")
	}
	for _, topic := range config.Topics {
		pattern, err := naming.Parse(topic)
		if err != nil {
			return nil, err
		}
		s.topics = append(s.topics, pattern)
	}
	if s.keysAreLabels = config.RecordKey == ""; s.keysAreLabels || config.RecordKey == "*" {
		return s, nil
	}
	if s.key, err = naming.Parse(config.RecordKey); err == nil && !slices.ContainsFunc([]int{bridge.PlantName, bridge.LineName, bridge.DeviceName, bridge.SensorName}, s.key.Gives) {
		err = fmt.Errorf("--record-key %s names nothing; write it as in '{plant}/{line}/{device}', or as '*' if keys mean nothing", config.RecordKey)
	}
	return s, err
}

// fresh returns a copy that can look up records. It belongs to one goroutine.
func (s sources) fresh() *sources {
	s.known = map[origin]*bridge.Source{}
	return &s
}

func (s *sources) hasPatterns() bool {
	return slices.ContainsFunc(s.topics, func(p *naming.Pattern) bool { return !p.IsLiteral() })
}

func (s *sources) subscription() []kgo.Opt {
	if !s.hasPatterns() {
		return []kgo.Opt{kgo.ConsumeTopics(s.written...)}
	}
	var expressions []string
	for _, pattern := range s.topics {
		expressions = append(expressions, pattern.Regexp())
	}
	return []kgo.Opt{kgo.ConsumeTopics(expressions...), kgo.ConsumeRegex()}
}

// patternOf returns the first that a topic fits, or nil.
func (s *sources) patternOf(topic string) *naming.Pattern {
	if at := slices.IndexFunc(s.topics, func(p *naming.Pattern) bool { return p.Fits(topic) }); at >= 0 {
		return s.topics[at]
	}
	return nil
}

// of fails if the key does not fit its pattern.
func (s *sources) of(record *kgo.Record) (*bridge.Source, error) {
	var key []byte
	if s.key != nil || s.keysAreLabels {
		key = record.Key
	}
	if source, isKnown := s.known[origin{record.Topic, string(key)}]; isKnown {
		return source, nil
	}
	source, names := new(bridge.Source), [4]string{}
	switch text, isText := textOfKey(key); {
	case s.key == nil:
		source.Tag = bridge.Tag{Key: "record_key", Value: text, Advice: "give a --record-key such as '{device}', or '*' if keys mean nothing"}
	case !isText:
		return nil, fmt.Errorf("the key %.100q is no text, so it does not fit --record-key", key)
	case !s.key.Fits(text):
		return nil, fmt.Errorf("the key %.100q does not fit --record-key", text)
	default:
		names, _ = s.key.Split(text, names)
	}
	if pattern := s.patternOf(record.Topic); pattern != nil {
		names, _ = pattern.Split(record.Topic, names)
	}
	if source.Give(names, s.defaults); len(s.known) == knownSources {
		clear(s.known)
	}
	if len(key) <= longestKnownKey {
		s.known[origin{record.Topic, string(key)}] = source
	}
	return source, nil
}

// textOfKey undoes what a serializer of JSON does to a string. It spells any other structure, and any binary key, in a way that is no name.
func textOfKey(key []byte) (text string, isText bool) {
	key = withoutSchemaID(key)
	if text = string(key); bytes.ContainsAny(key[:min(len(key), 1)], `{["`) && gjson.Valid(text) {
		value := bridge.WithoutSchema(gjson.Parse(text))
		if text = value.String(); value.Type == gjson.JSON {
			return text, false
		}
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Sprintf("0x%x", key), false
	}
	return text, true
}
