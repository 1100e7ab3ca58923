package mqtt

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/bridge"
)

func TestAMessageThatIsTooLargeToReadIsRecordedAndCostsOnlyItself(t *testing.T) {
	tier.Long(t)
	for _, isOld := range []bool{false, true} {
		t.Run(map[bool]string{false: "5", true: "3.1.1"}[isOld], func(t *testing.T) {
			r := newRig(t, "json", "+/+/+")
			if isOld {
				r.config.Broker.Host = r.broker.Old("")
			}
			client := r.mustStart()
			client.Send("p/l/d", `{"ts": 1710324000, "image": "`+strings.Repeat("A", mostPacketBytes)+`"}`)
			client.Send("p/l/d", `{"ts": 1710324001, "a": 1}`)
			r.await(everything, "p/l/d a 1 1")
			r.awaitRefused("p/l/d: the message has 96 MiB, and the limit is 96 MiB")
		})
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
