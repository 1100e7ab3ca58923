package mqtt

import (
	"log/slog"
	"net/url"
	"testing"
	"time"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bridge"
	"shoal/internal/tools/mqtt/mqtttest"
)

func TestABrokerThatAllowsOnlyAListOfFiltersIsNotTakenForNATS(t *testing.T) {
	tier.Long(t)
	for _, hangsUp := range []bool{false, true} {
		if isTakenForNATS(t, mqtttest.Start(t).Guarded(hangsUp, "a/+"), "a/+") {
			t.Errorf("it is, if it hangs up: %v", hangsUp)
		}
	}
}

// isTakenForNATS asks a broker as a subscriber with one filter would.
func isTakenForNATS(t *testing.T, address, filter string) bool {
	config := Config{Broker: &url.URL{Scheme: "mqtt", Host: address}, ClientID: "mine", Topics: []string{filter},
		Settings: bridge.Settings{Format: "line", Log: slog.New(slog.DiscardHandler)}}
	topics, err := parseTopics(&config)
	if err != nil {
		t.Fatal(err)
	}
	s := &subscriber{Config: config, session: new(session), poster: new(bridge.Poster)}
	s.topics = topics
	for range mostInquiries + 1 {
		c, err := s.connectBy(t.Context(), new(version3))
		if err != nil {
			t.Fatal(err)
		}
		c.outdated = []string{"former"}
		err = s.ruleOutNATS(c)
		if c.close(); err == nil {
			return c.backlog.withholdsFor.Load() == 0
		}
	}
	t.Fatal("every connection has ended")
	return false
}

func TestNATSIsToldFromMosquitto(t *testing.T) {
	for address, want := range map[string]bool{mqtttest.StartNATS(t, time.Minute).Address: true, mqtttest.Start(t).Address: false} {
		for _, filter := range []string{"#", "a/+/b", "a/b"} {
			if got := isTakenForNATS(t, address, filter); got != want {
				t.Errorf("with %s it is taken for NATS: %v, want %v", filter, got, want)
			}
		}
	}
}

// This is a known issue, so the test is expected to fail. NATS with the same access rules gives the same answers.
func TestABrokerThatAllowsOnlyFiltersWithNoWildcardIsNotTakenForNATS(t *testing.T) {
	if isTakenForNATS(t, mqtttest.Start(t).Guarded(false, "a/b"), "a/b") {
		t.Skip("expected to fail: its former filters are never given up")
	}
	t.Error(nowPasses)
}
