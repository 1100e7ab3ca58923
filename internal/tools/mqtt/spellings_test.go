package mqtt

import (
	"log/slog"
	"net/url"
	"testing"

	"shoal/internal/tools/bridge"
)

func TestABrokerKeepsItsStateUnderAnySpelling(t *testing.T) {
	dir := t.TempDir()
	for _, run := range []struct {
		broker  string
		isKnown bool
	}{
		{"mqtt://127.0.0.1", false}, {"tcp://127.0.0.1:1883", true}, {"mqtt://LocalHost", true}, {"mqtt://localhost:1883", true},
		{"mqtt://localhost:1884", false}, {"mqtt://127.0.0.2", false}, {"mqtts://localhost", false}, {"ssl://127.0.0.1:8883", true},
	} {
		broker, _ := url.Parse(run.broker)
		config := &Config{Broker: broker, Topics: []string{"#"}, StateDir: dir, Settings: bridge.Settings{Log: slog.New(slog.DiscardHandler)}}
		topics, _ := parseTopics(config)
		s, err := openSession(config, topics, "")
		if err != nil || (s.Settled != nil) != run.isKnown {
			t.Fatalf("%s has the session %+v: %v", run.broker, s, err)
		}
		s.settle(topics.subscribed)
		s.close()
	}
}
