package kafka

import (
	"errors"
	"fmt"
	"slices"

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
	key      *naming.Pattern
	defaults [4]string
	known    map[origin]*bridge.Source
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
	if config.RecordKey == "" {
		return s, nil
	}
	if s.key, err = naming.Parse(config.RecordKey); err == nil && !slices.ContainsFunc([]int{bridge.PlantName, bridge.LineName, bridge.DeviceName, bridge.SensorName}, s.key.Gives) {
		err = fmt.Errorf("--record-key %s names nothing; write it as in '{plant}/{line}/{device}'", config.RecordKey)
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

// of returns nil if the key does not fit its pattern.
func (s *sources) of(record *kgo.Record) *bridge.Source {
	var key []byte
	if s.key != nil {
		key = record.Key
	}
	if source, isKnown := s.known[origin{record.Topic, string(key)}]; isKnown {
		return source
	}
	from, names := origin{record.Topic, string(key)}, [4]string{}
	if s.key != nil {
		var fits bool
		if names, fits = s.key.Split(from.key, names); !fits {
			return nil
		}
	}
	if at := slices.IndexFunc(s.topics, func(p *naming.Pattern) bool { return p.Fits(from.topic) }); at >= 0 {
		names, _ = s.topics[at].Split(from.topic, names)
	}
	source := new(bridge.Source)
	if source.Give(names, s.defaults); len(s.known) == knownSources {
		clear(s.known)
	}
	if len(key) <= longestKnownKey {
		s.known[from] = source
	}
	return source
}
