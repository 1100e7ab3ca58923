package mqtt

import (
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bridge"
)

// countUnreadable has the bytes of unreadable messages counted and not stored. A cluster in memory would hold them many times over.
func (r *rig) countUnreadable() *atomic.Int64 {
	kept := new(atomic.Int64)
	counter, _ := r.proxy(func(w http.ResponseWriter, request *http.Request) bool {
		isUnreadable := slices.Contains(request.URL.Query()["reject"], "unreadable")
		if isUnreadable {
			count, _ := io.Copy(io.Discard, request.Body)
			kept.Add(count)
			w.WriteHeader(http.StatusNoContent)
		}
		return isUnreadable
	}, nil)
	r.config.Cluster.URLs = []string{counter}
	return kept
}

func TestAMessageOfAnySizeIsKeptWholeAndCostsOnlyItself(t *testing.T) {
	tier.Long(t)
	const imageBytes = 97 << 20
	r := newRig(t, "json", "+/+/+")
	kept := r.countUnreadable()
	client := r.mustStart()
	client.Send("p/l/d", `{"ts": 1710324000, "image": "`+strings.Repeat("A", imageBytes)+`"}`)
	client.Send("p/l/d", `{"ts": 1710324001, "a": 1}`)
	r.await("SELECT value::text FROM readings", "1")
	if r.awaitRefused("a string has over 64 KiB"); kept.Load() < imageBytes*4/3 {
		t.Errorf("%d bytes are kept", kept.Load())
	}
}

func TestABrokerThatIsBusyAtTheStartIsTriedAgain(t *testing.T) {
	r := newRig(t, "json", "+/+/+")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for _, reason := range []byte{packets.ConnackServerUnavailable, packets.ConnackServerBusy, packets.ConnackConnectionRateExceeded, packets.ConnackBanned} {
			if conn, err := listener.Accept(); err == nil {
				_, _ = packets.ReadPacket(conn)
				_, _ = (&packets.Connack{ReasonCode: reason, Properties: &packets.Properties{}}).WriteTo(conn)
				_ = conn.SetDeadline(time.Now().Add(time.Minute))
				_, _ = io.Copy(io.Discard, conn)
				_ = conn.Close()
			}
		}
	}()
	r.config.Broker.Host = listener.Addr().String()
	if err := r.start(); err == nil || !strings.Contains(err.Error(), "Banned") {
		t.Errorf("it ended with %v", err)
	}
}

func TestNothingIsSaidOfMissedMessagesUnlessSomeAreKnown(t *testing.T) {
	if none, some := (bridge.Counts{Messages: 1000}).String(), (bridge.Counts{Missed: 3}).String(); strings.Contains(none, "missed") || !strings.Contains(some, "at least 3 missed") {
		t.Errorf("got %q and %q", none, some)
	}
}
