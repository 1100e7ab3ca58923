package mqtt

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/eclipse/paho.golang/paho"

	"shoal/internal/tests/tier"
)

func TestTheHostResignsBeforeItsQueueIsFull(t *testing.T) {
	tier.Long(t)
	r := newRig(t, "sparkplug", "spBv1.0/#")
	var away sync.RWMutex
	node, _ := url.Parse(r.cluster.HTTPURL(0))
	proxy := httputil.NewSingleHostReverseProxy(node)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		away.RLock()
		defer away.RUnlock()
		proxy.ServeHTTP(w, request)
	}))
	t.Cleanup(front.Close)
	// A broker of 3.1.1 has only 20 messages in flight.
	r.config.Cluster.URLs, r.config.Broker.Host = []string{front.URL}, r.broker.Old("")
	edge := r.broker.Connect(nil, "spBv1.0/STATE/scada")
	awaitState := func(online bool) {
		t.Helper()
		r.cluster.Eventually(func(context.Context) error {
			if len(edge.Received) == 0 {
				return errors.New("the host says nothing")
			}
			return nil
		})
		if got := string((<-edge.Received).Payload); !strings.Contains(got, fmt.Sprint(online)) {
			t.Fatalf("got %s", got)
		}
	}
	r.mustStart()
	awaitState(true)
	const metrics, messages = 100, 210
	long := strings.Repeat("x", 1000)
	var names, values []string
	for i := range metrics {
		names, values = append(names, integer(fmt.Sprint(long, i), i, 1)), append(values, aliased(i, 1))
	}
	func() {
		away.Lock()
		defer away.Unlock()
		edge.Send("spBv1.0/"+long+"/NBIRTH/"+long, payloadOf(0, 0, names...))
		for i := 1; i < messages; i++ {
			edge.Send("spBv1.0/"+long+"/NDATA/"+long, payloadOf(i, i, values...))
		}
		awaitState(false)
	}()
	awaitState(true)
	r.await("SELECT count(*)::text FROM readings", fmt.Sprint(metrics*messages))
}

func TestALostConnectionMakesSensorsStaleAndIsRecorded(t *testing.T) {
	tier.Long(t)
	r := newRig(t, "sparkplug", "spBv1.0/#")
	link := r.broker.Link(r.broker.Address)
	r.config.Broker.Host = link.Address
	r.mustStart()
	edge := r.broker.Connect(nil, "spBv1.0/g/NCMD/n")
	const statuses = "SELECT value FROM text_readings ORDER BY ts"
	edge.Send("spBv1.0/g/NBIRTH/n", payloadOf(0, 0, integer("a", 1, 1)))
	r.await(statuses, "192")
	link.Cut()
	r.await(statuses, "192", "STALE")
	// The node is quiet, and is still asked for its birth.
	<-edge.Received
	edge.Send("spBv1.0/g/NDATA/n", payloadOf(5, 5, aliased(1, 2)))
	edge.Send("spBv1.0/g/NBIRTH/n", payloadOf(6, 0, integer("a", 1, 3)))
	r.await(statuses, "192", "STALE", "192")
	r.await("SELECT value::text FROM readings ORDER BY ts", "1", "2", "3")
	r.awaitRefused("connection to the broker was lost", "a gap: 4 messages")
}

func TestAHostIDThatALiveHostHasIsRefused(t *testing.T) {
	tier.Long(t)
	inEachVersion(t, "sparkplug", "spBv1.0/a/#", func(t *testing.T, r *rig) {
		const topic = "spBv1.0/STATE/scada"
		edge := r.broker.Connect(nil, topic)
		if _, err := edge.Publish(t.Context(), &paho.Publish{Topic: topic, Payload: []byte(`{"online":true,"timestamp":1}`), QoS: 1, Retain: true}); err != nil {
			t.Fatal(err)
		}
		r.mustStart()
		r.config.Topics = []string{"spBv1.0/b/#"}
		if err := r.start(); !strings.Contains(fmt.Sprint(err), "--host-id") {
			t.Fatalf("got %v", err)
		}
		edge.Send(topic, "last")
		for got := ""; got != "last"; got = string((<-edge.Received).Payload) {
			if strings.Contains(got, "false") && !strings.HasSuffix(got, ":0}") {
				t.Errorf("the first host's edge nodes heard %s", got)
			}
		}
	})
}
