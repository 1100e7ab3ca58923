package client_test

import (
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/client"
)

func TestTheCommandsTakeThePasswordsThatLibpqTakes(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	address, err := url.Parse(cluster.SQLURL(0))
	if err != nil {
		t.Fatal(err)
	}
	run := func(text string) {
		if _, err := admin.Exec(t.Context(), text); err != nil {
			t.Fatal(err)
		}
	}
	logIn := func(stored, given string) error {
		run("ALTER USER ann PASSWORD '" + stored + "'")
		address.User = url.UserPassword("ann", given)
		return client.Target{address.String()}.With(t.Context(), 0, func(connection *pgx.Conn) error { return connection.Ping(t.Context()) })
	}
	run("CREATE USER ann PASSWORD 'first'")
	for _, password := range []string{
		"a\u1806b", "a\u0340", "\ufb01n", "a\u00adb", "a\u200bb", "\u05e9\u00a01", "\ufffd\u00a0", "pa\u0308ss", "\u00ad", "\U0001f600\u00a0",
		strings.Repeat("a", 61) + "\u0340", strings.Repeat("a", 63) + "\u0340", "a" + strings.Repeat("\u0301", 31),
	} {
		if err := logIn(password, password); err != nil {
			t.Errorf("%+q: %v", password, err)
		}
	}
	// An earlier release stored the second as the first.
	if err := logIn("\u00e0", "a\u0340"); err != nil {
		t.Error(err)
	}
	if err := logIn("other", "a\u0340"); client.Code(err) != "28P01" {
		t.Errorf("a wrong password gave %v", err)
	}
	block := strings.Repeat("a", 62) + "\u0340"
	if err := logIn(block, block); err == nil || !strings.Contains(err.Error(), "exactly 64 bytes") {
		t.Errorf("a password of one block gave %v", err)
	}
}
