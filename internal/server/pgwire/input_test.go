package pgwire_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools keep their items for one collection.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestIdleConnectionKeepsNoLargeMessage(t *testing.T) {
	tier.Long(t)
	const size, connections = 8 << 20, 10
	cluster, large := nodetest.Start(t, 1), strings.Repeat("x", size)
	stream := func(messages ...pgproto3.FrontendMessage) (bytes []byte) {
		for _, message := range append(messages, &pgproto3.Sync{}) {
			bytes, _ = message.Encode(bytes)
		}
		return bytes
	}
	for name, input := range map[string][]byte{
		"a portal's name":          stream(&pgproto3.Execute{Portal: large}),
		"a statement's name":       stream(&pgproto3.Describe{ObjectType: 'S', Name: large}),
		"the start of the next":    append(stream(&pgproto3.CopyData{Data: []byte(large)}), 'Q'),
		"a statement that follows": stream(&pgproto3.CopyData{Data: []byte(large)}, &pgproto3.Parse{Name: "kept", Query: "SELECT 1" + strings.Repeat(" ", 10_000)}),
		"a parameter's name":       stream(&pgproto3.Parse{Query: "SELECT set_config('a.' || repeat('x', 8000000), 'v', false) IS NULL"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Close{ObjectType: 'S'}),
	} {
		before := liveHeap()
		for range connections {
			connection := cluster.Connect(0)
			if _, err := connection.PgConn().Conn().Write(input); err != nil {
				t.Fatal(err)
			}
			exchange(t, connection)
			// The client's own buffer may have held a long error.
			*connection.PgConn().Frontend() = *pgproto3.NewFrontend(connection.PgConn().Conn(), connection.PgConn().Conn())
		}
		if kept := liveHeap() - before; kept > size*connections/2 {
			t.Errorf("%s: %d idle connections keep %d MiB", name, connections, kept>>20)
		}
		runtime.KeepAlive(input)
	}
}
