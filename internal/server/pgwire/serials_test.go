package pgwire_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"shoal/internal/server/node/nodetest"
)

func TestAPipelineOfDifferentStatementsSkipsNoSerialValue(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "CREATE TABLE t (id serial PRIMARY KEY)")
	got := exchange(t, connection,
		&pgproto3.Parse{Query: "INSERT INTO t VALUES (DEFAULT)"}, &pgproto3.Bind{}, &pgproto3.Execute{},
		&pgproto3.Parse{Query: "SELECT nextval('t_id_seq')"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{})
	if !strings.HasSuffix(got, `["2"] CommandComplete I`) {
		t.Errorf("got %s", got)
	}
}

// The second INSERT gives 7 to 12 back as it is suspended, and a query takes just those.
func TestASuspendedInsertGivesItsSerialValuesBackOnlyOnce(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	must(t, connection, "CREATE TABLE t (id serial PRIMARY KEY, v int)")
	must(t, connection, "BEGIN")
	insert := &pgproto3.Parse{Query: "INSERT INTO t (v) VALUES (nextval('t_id_seq')), (0) RETURNING id"}
	got := exchange(t, connection,
		insert, &pgproto3.Bind{}, &pgproto3.Execute{}, insert, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1},
		&pgproto3.Parse{Name: "six", Query: "SELECT nextval('t_id_seq') FROM generate_series(1, 6)"},
		&pgproto3.Bind{DestinationPortal: "six", PreparedStatement: "six"}, &pgproto3.Execute{Portal: "six"},
		&pgproto3.Execute{},
		&pgproto3.Parse{Query: "SELECT nextval('t_id_seq')"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{})
	if !strings.HasSuffix(got, `["13"] CommandComplete T`) {
		t.Errorf("got %s", got)
	}
}
