package bench

import (
	"context"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/tools/bench/fleet"
)

// scrapers is how many nodes are asked for their metrics at a time. It keeps the asking from
// being a load of its own.
const scrapers = 4

// sentMetric begins with plain text, and not with ^, so that a search skips from one such line to the next.
var sentMetric = regexp.MustCompile(`\nshoal_sent_(\w+)_messages_total (\S+)`)

// sentCounts is what one node had sent to others by some time, by kind.
type sentCounts struct {
	at     time.Time
	byKind map[string]float64
}

// countMessages returns how many messages of each kind the nodes send each other in a second
// of the measured load. It leaves out nodes that restart, or do not answer.
func (w *watcher) countMessages(ctx context.Context) map[string]float64 {
	before := w.scrapeAll(ctx)
	// The second round takes about as long, and must end before the load does.
	took := w.clock.now() - w.start
	for w.clock.now()+took+fleet.Second < w.end() {
		if w.clock.sleepUntil(ctx, w.clock.now()+fleet.Second/2) != nil {
			return nil
		}
	}
	rates := map[string]float64{}
	for node, after := range w.scrapeAll(ctx) {
		for kind, count := range after.byKind {
			if earlier, known := before[node].byKind[kind]; known && count >= earlier {
				rates[kind] += (count - earlier) / after.at.Sub(before[node].at).Seconds()
			}
		}
	}
	return rates
}

func (w *watcher) scrapeAll(ctx context.Context) []sentCounts {
	all := make([]sentCounts, len(w.Target.Nodes))
	var scraping errgroup.Group
	scraping.SetLimit(scrapers)
	for node := 0; node < len(all) && w.clock.now() < w.end()+5*fleet.Second; node++ {
		scraping.Go(func() error {
			limited, cancel := context.WithTimeout(ctx, w.Timeout)
			defer cancel()
			text, err := w.cluster.Metrics(limited, node)
			all[node] = sentCounts{time.Now(), map[string]float64{}}
			for _, match := range sentMetric.FindAllStringSubmatch(text, -1) {
				all[node].byKind[match[1]] = number(match[2])
			}
			return err
		})
	}
	_ = scraping.Wait() // A node that did not answer has no counts.
	return all
}
