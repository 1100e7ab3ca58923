package pgwire

import (
	"net"
	"strings"
	"testing"
	"unicode/utf8"

	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

type discardingSocket struct{ net.Conn }

func (discardingSocket) Write(data []byte) (int, error) { return len(data), nil }

func TestRepliesWithoutRowsDoNotPileUp(t *testing.T) {
	for name, reply := range map[string]func(*resultSink){
		"warnings": func(s *resultSink) { s.Notice("WARNING", sqlstate.Errorf("01000", "no such session")) },
		"empty results": func(s *resultSink) {
			_ = s.Columns([]sql.Column{{Name: "n", Type: types.Int4}})
			_ = s.Complete("SELECT 0")
		},
	} {
		c := &connection{socket: discardingSocket{}, session: sqltest.New(t).Session(t).Session}
		for range 10_000 {
			reply(&resultSink{connection: c})
		}
		if len(c.out) > flushBytes || c.broken != nil {
			t.Errorf("%d bytes of %s wait to be sent; error %v", len(c.out), name, c.broken)
		}
	}
}

func TestAnErrorQuotesOnlyTheStartOfALongValue(t *testing.T) {
	long := "a" + strings.Repeat("é", 1<<20)
	reply := errorResponse("ERROR", &sqlstate.Error{Message: long, Detail: long, Hint: long})
	for _, field := range []string{reply.Message, reply.Detail, reply.Hint} {
		if len(field) > 20<<10 || !utf8.ValidString(field) || !strings.HasPrefix(long, strings.TrimSuffix(field, "...")) {
			t.Errorf("a field has %d bytes, and ends with %q", len(field), field[len(field)-10:])
		}
	}
}

func TestAnErrorIsUTF8WhateverItQuotes(t *testing.T) {
	const quoted, want = "21\xb0C", "21\uFFFDC"
	reply := errorResponse("ERROR", &sqlstate.Error{Message: quoted, Detail: quoted, Hint: quoted})
	if reply.Message != want || reply.Detail != want || reply.Hint != want {
		t.Errorf("the fields are %q, %q and %q", reply.Message, reply.Detail, reply.Hint)
	}
}
