package pgwire_test

import (
	"net"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/server/node/nodetest"
)

func TestAnyLaterMinorVersionOfTheProtocolIsNegotiatedDown(t *testing.T) {
	config, err := pgconn.ParseConfig(nodetest.Start(t, 1).SQLURL(0))
	if err != nil {
		t.Fatal(err)
	}
	firstReply := func(version uint32) pgproto3.BackendMessage {
		network, address := pgconn.NetworkAddress(config.Host, config.Port)
		connection, err := net.Dial(network, address)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		frontend := pgproto3.NewFrontend(connection, connection)
		frontend.Send(&pgproto3.StartupMessage{ProtocolVersion: version, Parameters: map[string]string{"user": config.User, "_pq_.new": "on"}})
		if err := frontend.Flush(); err != nil {
			t.Fatal(err)
		}
		reply, err := frontend.Receive()
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	for _, minor := range []uint32{0, 1, 2, 3, 9999} {
		reply := firstReply(3<<16 | minor)
		if offer, ok := reply.(*pgproto3.NegotiateProtocolVersion); !ok || offer.NewestMinorProtocol != pgproto3.ProtocolVersion30 || !slices.Equal(offer.UnrecognizedOptions, []string{"_pq_.new"}) {
			t.Errorf("version 3.%d got %+v", minor, reply)
		}
	}
	if _, refused := firstReply(4 << 16).(*pgproto3.ErrorResponse); !refused {
		t.Error("version 4.0 was not refused")
	}
}
