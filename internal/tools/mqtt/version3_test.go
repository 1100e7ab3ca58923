package mqtt

import (
	"log/slog"
	"net/url"
	"runtime"
	"strings"
	"testing"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bridge"
	"shoal/internal/tools/mqtt/mqtttest"
)

func TestPahoKeepsNoMessageThatItHasHandedOver(t *testing.T) {
	tier.NoRace(t)
	const messages, size = 100, 1 << 20
	broker := mqtttest.Start(t)
	s := &subscriber{Config: Config{Broker: &url.URL{Scheme: "mqtt", Host: broker.Address}, ClientID: "mine", Topics: []string{"#"},
		Settings: bridge.Settings{Log: slog.New(slog.DiscardHandler)}}, session: new(session), poster: new(bridge.Poster)}
	s.topics, _ = parseTopics(&s.Config)
	s.format = plainFormat{bridge.LineFormat{}, s.topics}
	c, err := s.connectBy(t.Context(), new(version3))
	if err == nil {
		defer c.close()
		_, err = c.subscribe(s.Topics)
	}
	if err != nil {
		t.Fatal(err)
	}
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	client, before := broker.Connect(nil), heap()
	for range messages {
		client.Send("t", strings.Repeat("#", size))
		var b *parcel
		for open := true; b == nil && open; {
			b, open = c.queue.take(t.Context())
		}
		saved, _ := b.Without(nil)
		c.acknowledge(saved)
	}
	if grown := heap() - before; grown > messages*size/2 {
		t.Errorf("%d MiB are kept", grown>>20)
	}
}
