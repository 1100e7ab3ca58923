package loads

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
)

const (
	// resendLead is a post's deadline in stamps, and resendAfter how long its sender waits. Both are short of any pause.
	resendLead  = 300
	resendAfter = 300 * time.Millisecond
)

// A resends is the load that posts a reading with a deadline, sends it again if a node is silent, and then deletes it.
// The request that was given up stays in its socket, and must not bring the reading back.
type resends struct {
	*traffic.Run
	next    atomic.Int64
	deleted sync.Map       // when each reading's DELETE was acknowledged, by its value
	posts   sync.WaitGroup // those that have had no reply
}

func newResends(r *traffic.Run) *traffic.Work {
	s := &resends{Run: r}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @resent (LIKE readings INCLUDING ALL)"},
		Clients: []traffic.Client{{Copies: 6, Pause: 300 * time.Millisecond, Step: s.step},
			{Copies: 1, Pause: time.Second, Step: func(ctx context.Context, w *traffic.Writer) { _ = s.read(ctx, w.AnyNode()) }}},
		Audit: func(ctx context.Context, n *traffic.Node) error { s.posts.Wait(); return s.read(ctx, n) },
		Needs: []string{"deleted while a post waited"},
	}
}

// running draws a node that is not paused, if it finds one soon.
func running(w *traffic.Writer) *traffic.Node {
	n := w.AnyNode()
	for i := 0; n.Paused.On() && i < len(w.Nodes); i++ {
		n = w.AnyNode()
	}
	return n
}

func (s *resends) step(ctx context.Context, w *traffic.Writer) {
	id, d := s.next.Add(1), w.Rand.IntN(fleet.Devices)
	plant, line, device := s.Fleet.Key(d)
	body := fmt.Sprintf("%s,plant=%s,line=%s,device=%s r%d=%[5]d %d000\n", s.Named("@resent"), plant, line, device, id, time.Now().UnixMicro())
	var waiting atomic.Int64
	var deadline int64
	if traffic.Retry(ctx, func() error {
		res, err := s.SQL(ctx, "stamp", running(w), "SELECT shoal.stamp()")
		if err != nil {
			return err
		}
		stamp := int64(fleet.Number(res.Rows[0][0]))
		if stamp <= deadline {
			return fmt.Errorf("the clock is at %d, and not past %d", stamp, deadline)
		}
		deadline = stamp + resendLead
		return s.post(ctx, w.AnyNode(), deadline, body, &waiting)
	}) != nil {
		return
	}
	res, err := s.SQL(ctx, "resent delete", running(w), "DELETE FROM @resent WHERE plant = '%s' AND line = '%s' AND device = '%s' AND sensor = 'r%d'", plant, line, device, id)
	if err != nil {
		return
	}
	if s.deleted.Store(id, s.Now()); res.Affected != 1 {
		s.Violate("resent", "the DELETE of reading %d at %v found %d", id, s.Now(), res.Affected)
	} else if waiting.Load() > 0 {
		s.Count("deleted while a post waited")
	}
}

// post gives up soon, but leaves its request open. That counts in waiting until it has a reply.
func (s *resends) post(ctx context.Context, n *traffic.Node, deadline int64, body string, waiting *atomic.Int64) error {
	reply := make(chan error, 1)
	waiting.Add(1)
	s.posts.Go(func() {
		defer waiting.Add(-1)
		ctx, cancel := context.WithTimeout(ctx, traffic.HangTime)
		defer cancel()
		_, _, err := s.SendBy(ctx, "post with a deadline", n, deadline, body)
		reply <- err
	})
	select {
	case err := <-reply:
		return err
	case <-time.After(resendAfter):
		return context.DeadlineExceeded
	}
}

func (s *resends) read(ctx context.Context, n *traffic.Node) error {
	asked := s.Now()
	res, err := s.SQL(ctx, "resent read", n, "SELECT value FROM @resent")
	for id := range firstColumn(res.Rows) {
		if at, gone := s.deleted.Load(id); err == nil && gone && at.(history.Instant) < asked {
			s.Violate("resent", "node %d at %v shows reading %d, which was deleted at %v", n.ID, asked, id, at)
			s.deleted.Delete(id) // It is reported once.
		}
	}
	return err
}
