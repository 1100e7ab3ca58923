package mqtt

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"shoal/internal/tools/bridge"
	"shoal/internal/tools/naming"
)

// knownTopics bounds how many topics' names are remembered.
const knownTopics = 200_000

// topics finds the names that a message's topic gives.
type topics struct {
	// written holds the levels of each filter, with its placeholders.
	filters []string
	written [][]string
	// wanted has the first filters, which are those of this run. subscribed covers them, and no two of its own overlap.
	wanted, subscribed []string
	// unsaved has the filters of earlier runs whose queue may not be saved yet.
	unsaved []string
	// patterns holds that of each filter, or nil if it has no placeholders.
	patterns []*naming.Pattern
	defaults [4]string
	known    map[string]*bridge.Source
}

func parseTopics(config *Config) (*topics, error) {
	t := &topics{defaults: config.Names, known: map[string]*bridge.Source{}}
	for _, topic := range config.Topics {
		levels, shape := strings.Split(topic, "/"), strings.Split(topic, "/")
		for i, level := range levels {
			switch isLast := i == len(levels)-1; {
			case level == "#" && isLast, level == "+":
				shape[i] = "*"
			case level == "**" && isLast:
				levels[i], shape[i] = "#", "*"
			case level == "*":
				levels[i] = "+"
			case strings.ContainsAny(level, "#+") || topic == "":
				return nil, fmt.Errorf("in the topic %q, + must be a whole level, and # the last one", topic)
			case level == "{sensor}" && isLast:
				levels[i] = "#"
			case strings.Contains(level, "{"):
				levels[i] = "+"
			}
		}
		pattern, err := naming.Parse(strings.Join(shape, "/"))
		filter := strings.Join(levels, "/")
		switch {
		case levels[0] == "$share":
			err = errors.New("a shared subscription gives one device's messages to several subscribers, and so out of order; give each subscriber topics of its own")
		case filter == topic:
			pattern = nil
		case config.Format == "sparkplug":
			err = errors.New("Sparkplug's topics take no placeholders: the group is the plant, and the edge node is the line") //nolint:staticcheck // It is a name.
		}
		if err != nil {
			return nil, err
		}
		t.filters, t.patterns = append(t.filters, filter), append(t.patterns, pattern)
		t.written = append(t.written, strings.Split(topic, "/"))
	}
	t.wanted, t.subscribed = slices.Clip(t.filters), disjoint(t.filters)
	return t, nil
}

// addFormer adds topics that the session once had, since the broker may still hold their messages. Of unsaved it is likely to.
func (t *topics) addFormer(written, unsaved []string) {
	if former, err := parseTopics(&Config{Topics: unsaved}); err == nil {
		t.unsaved = former.wanted
	}
	if former, err := parseTopics(&Config{Topics: written}); err == nil {
		t.filters, t.written, t.patterns = append(t.filters, former.filters...), append(t.written, former.written...), append(t.patterns, former.patterns...)
	}
}

// isUnwanted reports whether a topic's messages come only because two filters were widened into one.
func (t *topics) isUnwanted(topic string) bool {
	return len(t.subscribed) < len(t.wanted) && !fitsAny(t.wanted, topic) && !fitsAny(t.unsaved, topic) && fitsAny(t.subscribed, topic)
}

func (t *topics) names(topic string) *bridge.Source {
	if names, known := t.known[topic]; known {
		return names
	} else if len(t.known) == knownTopics {
		clear(t.known)
	}
	found, names, levels := &bridge.Source{}, [4]string{}, strings.Split(topic, "/")
	for i, filter := range t.filters {
		open, fits := wildLevels(strings.Split(filter, "/"), levels)
		if !fits {
			continue
		}
		if t.patterns[i] != nil {
			// A last # or {sensor} may stand for no level. No topic has a NUL.
			if names, fits = t.patterns[i].Split(topic, names); !fits && strings.HasSuffix(filter, "#") {
				names, fits = t.patterns[i].Split(topic+"/\x00", names)
				names[bridge.SensorName] = strings.TrimSuffix(names[bridge.SensorName], "\x00")
			}
			if fits {
				found.Spare = spareLevels(t.written[i], levels)
				found.Tag.Value = found.Spare
			}
		} else {
			// Wildcards stand for the names that no flag gives, if there are just as many. One more + is the sensor.
			lacking := slices.DeleteFunc([]int{bridge.PlantName, bridge.LineName, bridge.DeviceName}, func(part int) bool { return t.defaults[part] != "" })
			if strings.Count(filter, "+") == len(lacking)+1 {
				lacking = append(lacking, bridge.SensorName)
			}
			for i := 0; i < len(open) && len(open) == len(lacking); i++ {
				names[lacking[i]], found.ByWildcards = open[i], true
			}
			if len(lacking) == 0 {
				found.Spare = strings.Join(open, "/")
			}
			if !found.ByWildcards {
				found.Tag.Value = strings.Join(open, "/")
			}
		}
		if fits {
			break
		}
	}
	found.Tag.Key, found.Tag.Advice = "subtopic", "put {sensor} or {device} in --topic, or write * for a level and ** for the last levels if they mean nothing"
	found.Give(names, t.defaults)
	t.known[topic] = found
	return found
}

func spareLevels(written, topic []string) string {
	var spare []string
	for i, level := range topic {
		if own := written[min(i, len(written)-1)]; own == "+" || own == "#" {
			spare = append(spare, level)
		}
	}
	return strings.Join(spare, "/")
}
