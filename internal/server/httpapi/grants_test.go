package httpapi_test

import (
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestAnUpgradeTurnsTheAccessToSmallTablesIntoGrants(t *testing.T) {
	cluster := nodetest.Start(t, 1, nodetest.AtVersion6)
	admin := cluster.Connect(0)
	expect(t, admin, [][2]string{
		{"CREATE TABLE shifts AS SELECT 4711 AS n; CREATE TABLE report AS SELECT 'p1' AS plant, 4711 AS n; CREATE USER contractor PASSWORD 'secret'; CREATE USER office PASSWORD 'secret'", ""},
		{"SELECT length(shoal.create_token('gateway', 'ingest')) > 0, shoal.limit_to_plants('gateway', ARRAY['p2']), shoal.limit_to_plants('contractor', ARRAY['p2'])", "t t t"},
		{"GRANT SELECT ON report TO contractor", "55000"},
	}...)
	newToken := func() string {
		return "Token " + strings.Fields(queryText(t, admin, "SELECT shoal.create_token('wall', 'read'), shoal.limit_to_plants('wall', ARRAY['p2'])"))[0]
	}
	user, token := basic("contractor", "secret"), newToken()
	expectReads := func(table string, want bool, credentials ...string) {
		t.Helper()
		for _, each := range credentials {
			got := send(t, "POST", cluster.HTTPURL(0)+"/console/sql", "TABLE "+table, "Authorization", each)
			if strings.Contains(got.body, "4711") != want || strings.Contains(got.body, "42501") == want {
				t.Errorf("reading %s in the console got %d %s", table, got.status, got.body)
			}
		}
	}
	expectReads("shifts", true, user, token)
	expectReads("report", false, user, token)
	cluster.Finalize(0)
	expect(t, admin, [][2]string{
		{"CREATE TABLE later AS SELECT 4711 AS n", ""},
		{"SELECT table_name, grantee FROM information_schema.table_privileges", "shifts contractor; shifts wall"},
	}...)
	expectReads("shifts", true, user, token)
	expectReads("report", false, user, token)
	expectReads("later", false, user, token)
	expect(t, admin, [][2]string{
		{"GRANT SELECT ON report TO wall", ""}, {"REVOKE SELECT ON shifts FROM contractor", ""},
		{"SELECT count(*) FROM shoal.audit_log WHERE action = 'user' AND statement LIKE '% SELECT ON %' AND error IS NULL", "2"},
	}...)
	expectReads("report", true, token)
	expectReads("shifts", false, user)
	queryText(t, admin, "SELECT shoal.drop_token('wall')")
	expectReads("report", false, newToken())
}
