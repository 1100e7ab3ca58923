package sql_test

import (
	"encoding/base64"
	"strings"
	"testing"

	"shoal/internal/sql/auth"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

func TestCostlyVerifierIsRefused(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must("CREATE USER grafana PASSWORD 'secret'")
	reader, key := c.SessionOf(t, "grafana"), base64.StdEncoding.EncodeToString(make([]byte, 32))
	keys, long := "$"+key+":"+key, strings.Repeat("AAAA", 1000)
	for _, rest := range []string{
		"2000000000:" + key + keys,
		"4096:" + long + keys,
		"4096:" + strings.Repeat(long, 1000) + keys,
		"4096:" + key + "$" + long + ":" + key,
		"4096:" + key + strings.Repeat("\n", 4000) + keys,
		strings.Repeat("0", 4000) + "4096:" + key + keys,
	} {
		verifier := "SCRAM-SHA-256$" + rest
		if _, err := reader.Run("ALTER USER grafana PASSWORD '" + verifier + "'"); !sqlstate.Is(err, sqlstate.PastLimit) {
			t.Errorf("setting %.50q gave %v", verifier, err)
		}
		if _, err := auth.ParseVerifier(verifier); err == nil {
			t.Errorf("if it is stored already, %.50q is used", verifier)
		}
	}
	usual := "SCRAM-SHA-256$600000:" + key + keys
	reader.Must("ALTER USER grafana PASSWORD '" + usual + "'")
	if got := c.Catalog().Users["grafana"].Verifier; got != usual {
		t.Errorf("a verifier within the limits was stored as %q", got)
	}
}
