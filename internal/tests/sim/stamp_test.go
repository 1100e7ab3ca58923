package sim

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
)

// Each hub answers for one range at a time, and stragglers make the quiet node ask both. So parts
// come at different stamps and in any order, while writes go on.
func TestTwoHubsAnswerOneReadAtOneStamp(t *testing.T) {
	const quiet = 6
	stage(t, quiet, func(s *scene) {
		s.splitAt(4, 7)
		s.place(1, 1, 2, 3)
		s.place(4, 2, 3, 4)
		s.place(7, 3, 4, 5)
		server := s.node(quiet).server
		server.Post(func() { server.router.UseRoutes(servedBy(1, 5)) })
		s.clients.sleep(time.Second)
		s.weather.straggling = 0.1
		s.keepDoing(time.Millisecond, func() { _ = s.write(3, 1, 4, 7) })
		for range 4 {
			s.keepDoing(10*time.Millisecond, func() { _, _ = s.readOnAGuess(server, &backend.Read{Spans: []keys.Span{keys.Prefix()}}) })
		}
		s.clients.sleep(10 * time.Second)
		if s.report.HubReads < 200 {
			t.Errorf("only %d reads went through a hub", s.report.HubReads)
		}
	}, withoutReadReplicas, func(s *setup) { s.serving.RelayBytes, s.settings.Lead = 1, 0 })
}
