package httpapi_test

import (
	"encoding/json"
	"testing"

	"shoal/internal/server/node/nodetest"
)

// telegrafKeeps reports whether the output of Telegraf that posts to a path would send its batch again.
func telegrafKeeps(path string, got reply) bool {
	if path == "/write" {
		return got.body != "" && !json.Valid([]byte(got.body))
	}
	return got.status == 401 || got.status == 403 || got.status >= 500
}

func TestAGatewayKeepsWhatAnAdminCanStillLetIn(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	token := "Token " + queryText(t, admin, "SELECT shoal.create_token('gateway', 'ingest')")
	queryText(t, admin, "SELECT shoal.limit_to_plants('gateway', '{p}')")
	const good, noTable = "readings,plant=p,line=l,device=d s=1", "power,plant=p,line=l,device=d s=1"
	for _, step := range []struct {
		body, mend string
		status     int
	}{
		{good + " 1\nreadings,plant=q,line=l,device=d s=1 1", "SELECT shoal.limit_to_plants('gateway', NULL)", 403},
		{good + " 1\ncpu,host=a idle=1 1", "", 400},
		{good + " 1\n" + noTable + ",t= 1", "", 400},
		{good + " 1\n\xff\xfe" + good + " 1", "", 400},
		{good + " 1\nx\x00" + good + " 1", "", 400},
		// Each further try would store the first line once more.
		{good + "\n" + noTable, "", 400},
		{good + ",t=2 1\nmalformed\n" + noTable + " 1", "CREATE TABLE power (LIKE readings INCLUDING ALL)", 503},
	} {
		for _, path := range []string{"/write", "/api/v2/write"} {
			if got := send(t, "POST", cluster.HTTPURL(0)+path, step.body, "Authorization", token); got.status != step.status || telegrafKeeps(path, got) != (step.mend != "") {
				t.Errorf("%q to %s got %d %s", step.body, path, got.status, got.body)
			}
		}
		if step.mend != "" {
			queryText(t, admin, step.mend)
			if got := send(t, "POST", cluster.HTTPURL(0)+"/write", step.body, "Authorization", token); telegrafKeeps("/write", got) {
				t.Errorf("after %s: got %d %s", step.mend, got.status, got.body)
			}
		}
	}
	expect(t, admin, [][2]string{{"SELECT count(*) FROM power", "1"}, {"SELECT count(*) FROM readings WHERE plant = 'q'", "1"}}...)
}
