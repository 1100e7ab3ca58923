package mqtt

import (
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/mqtt/mqtttest"
)

func TestABacklogIsSavedWholeWhileMessagesKeepComing(t *testing.T) {
	const window, queued = 20, 5000
	for name, broker := range map[string]struct {
		perSecond int
		// Once it has sent stopsAfter messages, it sends nothing until goesOnAt.
		stopsAfter                      int
		goesOnAt                        time.Duration
		isSilent, isShared, wasInFlight bool
	}{
		"no live messages":                {},
		"a few":                           {perSecond: 5},
		"more than its window a second":   {perSecond: 200},
		"a link that stalls":              {stopsAfter: 100, goesOnAt: 10 * time.Second, isSilent: true},
		"a window that was left full":     {goesOnAt: 30 * time.Second, wasInFlight: true},
		"a window that two filters share": {stopsAfter: 30, goesOnAt: 30 * time.Second, isShared: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, began, saved := backlog{filters: []string{"old"}, mayWithhold: true, drained: make(chan struct{})}, time.Now(), 0
			if b.learnAckWait(0); broker.wasInFlight {
				b.resentBy = began.Add(resendTime)
			}
			limit := broker.goesOnAt + 20*time.Second
			if broker.isShared {
				limit += resendTime
				b.hear(&message{topic: "other"})
			}
			inFlight := func() int {
				if time.Since(began) < broker.goesOnAt {
					return min(window, broker.stopsAfter-saved)
				}
				return min(window, queued+int(float64(broker.perSecond)*time.Since(began).Seconds())-saved)
			}
			b.drain(func(length time.Duration) (int, bool) {
				time.Sleep(length)
				return inFlight(), !broker.isSilent || saved < broker.stopsAfter || time.Since(began) >= broker.goesOnAt
			}, func(length time.Duration) bool {
				for end := time.Now().Add(length); !time.Now().After(end); time.Sleep(20 * time.Millisecond) {
					saved += inFlight()
				}
				return time.Since(began) < time.Hour
			})
			if took := time.Since(began); saved < queued || took > limit {
				t.Errorf("%s: %d messages in %v", name, saved, took)
			}
		})
	}
}

// NATS drops the rest of a filter's queue when it is given up. Mosquitto keeps it, so the test looks at the order.
func TestAFilterIsKeptUntilItsQueueBehindADeferredMessageIsSaved(t *testing.T) {
	tier.Long(t)
	r := newRigThatWaits(t, 5*time.Second, "line", "gone/{plant}/{line}/{device}")
	r.broker = mqtttest.Start(t, "max_inflight_messages 1")
	r.config.Broker.Host, r.config.ClientID = r.broker.Old(""), "one"
	client := r.mustStart()
	r.mustStop()
	client.Send("gone/p/l/d", "power a=1")
	client.Send("gone/p/l/d", "readings a=1")
	r.config.Topics = []string{"+/{plant}/{line}/{device}"}
	// A start ends once the old filter is given up.
	r.mustStart()
	if got := r.rows("SELECT count(*)::text FROM readings"); got != "1" {
		t.Error("the filter was given up while the broker held a message of it")
	}
}
