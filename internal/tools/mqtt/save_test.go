package mqtt

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

func TestWhatAHostCouldNotSaveIsSavedByTheNextRun(t *testing.T) {
	r := newRig(t, "sparkplug", "spBv1.0/#")
	r.rows("SELECT shoal.limit_to_plants('broker', '{p}')::text")
	r.mustStart().Send("spBv1.0/g/NBIRTH/n", payloadOf(0, 0, integer("a", 1, 7)))
	r.awaitRefused("not saved yet")
	// A run that cannot save them either passes them on.
	for range 2 {
		if _, err := r.stop(); !strings.Contains(fmt.Sprint(err), "the next run") {
			t.Fatal(err)
		}
		r.mustStart()
	}
	r.rows("SELECT shoal.limit_to_plants('broker', NULL)::text")
	r.await("SELECT value::text FROM readings", "7")
	r.mustStop()
	r.rows("DELETE FROM readings")
	r.mustStart()
	r.mustStop()
	r.await("SELECT count(*)::text FROM readings", "0")
}

func TestLiveValuesWaitThroughAStopForTheRestOfAHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		past := func(second int) string {
			return aliased(1, second, number(metricTime, (1710324000+second)*1000), number(metricHistorical, 1))
		}
		r := newHostRig()
		out := func() *bridge.Batch { return &r.out }
		r.send("NBIRTH/n", payloadOf(60, 0, integer("a", 1, 60)))
		r.send("NDATA/n", payloadOf(60, 1, past(1)))
		r.send("NDEATH/n", bdSeq(0))
		time.Sleep(2 * historyPause)
		r.tend(out)
		r.disconnect(out, false)
		held := r.listHeld()

		time.Sleep(time.Hour)
		r.restart()
		r.holdAgain(held)
		r.connect(r.publish)
		time.Sleep(2 * historyPause)
		r.tend(out)
		r.send("NBIRTH/n", payloadOf(70, 0, integer("a", 1, 70)))
		r.send("NDATA/n", payloadOf(70, 1, past(2)))
		time.Sleep(2 * historyPause)
		r.tend(out)
		if got := regexp.MustCompile(`\d+i`).FindAllString(string(r.out.Lines), -1); fmt.Sprint(got) != "[1i 2i 60i 70i]" || r.heldBytes != 0 {
			t.Errorf("the lines are\n%s", r.out.Lines)
		}
	})
}
