package sql_test

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"shoal/internal/server/node/nodetest"
)

func TestAnIntegerInAParameterIsNotRoundedSilently(t *testing.T) {
	const long, insert = 9007199254740993, "INSERT INTO readings SELECT 'p', 'l', 'd', 's', clock_timestamp(), "
	const values = "INSERT INTO readings VALUES ('p', 'l', 'd', 's', clock_timestamp(), $1)"
	connection := nodetest.Start(t, 1).Connect(0)
	for _, test := range []struct {
		statement, argument string
		oid                 uint32
		format              int16
		refused             bool
	}{
		{values, "9007199254740993", 0, pgtype.TextFormatCode, true},
		{values, "-9007199254740993", pgtype.Int8OID, pgtype.TextFormatCode, true},
		{values, "9007199254740993", pgtype.NumericOID, pgtype.TextFormatCode, true},
		{values, string(binary.BigEndian.AppendUint64(nil, long)), pgtype.Int8OID, pgtype.BinaryFormatCode, true},
		{values + " RETURNING value", "9007199254740993", 0, pgtype.TextFormatCode, true},
		{insert + "$1::float8", "9007199254740993", pgtype.TextOID, pgtype.TextFormatCode, true},
		{insert + "v FROM unnest($1::float8[]) v", "{9007199254740993}", 0, pgtype.TextFormatCode, true},
		{insert + "v FROM unnest($1::int8[]) v", "{9007199254740993}", 0, pgtype.TextFormatCode, true},
		{values, "9007199254740992", 0, pgtype.TextFormatCode, false},
		{values, "9007199254740993.0", 0, pgtype.TextFormatCode, false},
		{values, "9007199254740993.0", pgtype.NumericOID, pgtype.TextFormatCode, false},
		// This is how drivers print the double 1234567890123456768.
		{values, "1234567890123456800", 0, pgtype.TextFormatCode, false},
		{values, "1234567890123456800", pgtype.Int8OID, pgtype.TextFormatCode, true},
	} {
		err := connection.PgConn().ExecParams(t.Context(), test.statement, [][]byte{[]byte(test.argument)}, []uint32{test.oid}, []int16{test.format}, nil).Read().Err
		if failure, _ := errors.AsType[*pgconn.PgError](err); (err != nil) != test.refused || failure != nil && failure.Code != pgerrcode.NumericValueOutOfRange {
			t.Errorf("%s with %q of type %d gave %v", test.statement, test.argument, test.oid, err)
		}
	}
	runKeptSteps(t, connection, []keptStep{
		{"PREPARE save AS " + values, "", ""},
		{"EXECUTE save(9007199254740993)", "", "cannot be stored exactly"},
		{"EXECUTE save(9007199254740992)", "", ""},
		{"SELECT count(*) FROM readings", "", "5"},
	})
}
