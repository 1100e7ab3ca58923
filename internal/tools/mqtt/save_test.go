package mqtt

import (
	"bytes"
	"strings"
	"testing"

	"shoal/internal/tools/bridge"
)

func TestAHostThatStopsSavesWhatWaitsBehindDeferredLines(t *testing.T) {
	r := newRig(t, "sparkplug", "spBv1.0/#")
	r.rows("SELECT shoal.limit_to_plants('broker', '{p}')::text")
	s := &subscriber{poster: bridge.NewPoster(&r.config.Settings), session: new(session), intake: intake{host: newSparkplugHost(&r.config, nil)}}
	c := &connection{queue: newQueue(&s.intake)}
	forbidden := []byte("readings,plant=q,line=l,device=" + strings.Repeat("d", 1000) + " a=1 1710324000000000000\n")
	c.queue.batches = []*parcel{{Batch: bridge.Batch{Lines: bytes.Repeat(forbidden, bridge.BatchBytes/1000)}}, {Batch: bridge.Batch{Lines: []byte("readings,plant=p,line=l,device=d a=1 1710324000000000000\n")}}}
	for range c.queue.batches {
		if _, err := s.saveNext(t.Context(), c, true); err != nil {
			t.Fatal(err)
		}
	}
	if got := r.rows(everything); got != "p/l/d a 0 1" || !strings.Contains(s.poster.WaitsFor, `plant "q"`) {
		t.Errorf("saved %q, and the rest waits for %q", got, s.poster.WaitsFor)
	}
}
