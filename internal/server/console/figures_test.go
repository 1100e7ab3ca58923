package console_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"shoal/internal/server/console"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

func TestPostsThatFindNoMajorityCountAsErrors(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 3)
	// A node that was last heard to hold nothing has no part in the figures.
	cluster.Await(0, "3", "SELECT count(*) FROM shoal.nodes WHERE replicas > 0")
	cluster.Crash(1, 2)
	overview := func() (o console.Overview) {
		call(t, "POST", cluster.HTTPURL(0)+"/write", cluster.Keys.Admin.Token, "readings,plant=p,line=l,device=d s=1", new(any))
		call(t, "GET", cluster.HTTPURL(0)+"/console/overview?since=0", cluster.Keys.Admin.Token, "", &o)
		return o
	}
	if o := overview(); o.CompleteFrom != o.Now {
		t.Errorf("with two nodes gone, the figures are called complete for %v s", o.Now-o.CompleteFrom)
	}
	cluster.Eventually(func(context.Context) error {
		if traffic := overview().Traffic; !slices.ContainsFunc(traffic, func(step [5]float64) bool { return step[2] > 0 }) {
			return fmt.Errorf("no step has errors: %v", traffic)
		}
		return nil
	})
}

func TestTrafficThatLacksALostNodesPartIsMarked(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 3)
	cluster.AwaitReplication()
	step := loggedIn(t, cluster)
	step("some history", holds(`$("#rates").dataset.points > 1`))
	cluster.Crash(2)
	step("a reload", chromedp.Reload(), shows("rates-note", "may be incomplete"))
	step("a bulk load", do(`const real = fetch;
		window.fetch = async (path, options) => {
			const reply = await (await real(path, options)).json();
			return Response.json({ ...reply, traffic: [1e6, 9, 9, 9, 9, 9].map((readings, i) => [reply.now + i, 1, 0, readings, 1]) });
		}`), shows("rates", "log scale"), holds(`!$("main.stale")`))
}

func TestEveryChangeThatIsUndoneIsMarked(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	const insert = "INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', gen_random_uuid())"
	for text, want := range map[string][]bool{
		"CREATE TABLE saved AS TABLE equipment; COMMENT ON TABLE equipment IS 'x'; CREATE VIEW other AS TABLE equipment":                       {true, true, true},
		"CREATE USER u PASSWORD 'a long one'; GRANT admin TO u; ALTER TABLE equipment ADD x int; TRUNCATE work_orders; DROP TABLE work_orders": {true, true, true, true, true},
		insert + "; TABLE equipment; SELECT shoal.split('p'); EXPLAIN " + insert + "; EXPLAIN ANALYZE " + insert:                               {true, false, false, false, true},
		"BEGIN; " + insert + "; COMMIT; " + insert: {false, false, false, true},
	} {
		var result console.Result
		call(t, "POST", cluster.HTTPURL(0)+"/console/sql", cluster.Keys.Admin.Token, text+"; SELECT 1 / 0", &result)
		if !slices.EqualFunc(result.Earlier, want, func(o console.Outcome, undone bool) bool { return o.RolledBack == undone }) {
			t.Errorf("%s gave %+v", text, result)
		}
	}
}

func TestListsFollowTheCluster(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 1)
	step := loggedIn(t, cluster)
	step("no readings", visits(""), shows("plant-names", "No plant"))
	must(t, cluster, "INSERT INTO readings VALUES ('north', 'l', 'd', 's', now(), 1)")
	step("the first reading", shows("plant-names", "north"))
	must(t, cluster, `CREATE TABLE power (plant text, line text, device text, meter text, at timestamptz, watts float8, PRIMARY KEY (plant, line, device, meter, at));
		INSERT INTO power VALUES ('south', 'l', 'd', 'mains', now(), 1)`)
	step("a new table", shows("data-table", "power"))
	step("a link that names no table", visits("plant=south&line=l&device=d"), shows("sensors", "mains"))

	must(t, cluster, "SELECT pg_sleep(0.5) AS stalled")
	connection := cluster.Connect(0)
	for n := range 210 {
		if _, err := connection.Exec(t.Context(), fmt.Sprintf("SELECT pg_sleep(0.026) AS later%d", n)); err != nil {
			t.Fatal(err)
		}
	}
	step("an older stall", do(`location.hash = ""`), shows("slow", "later"), shows("slow", "stalled"))
	step("the heat map before the next poll", visits(""), holds(`$("#heat").width === 0`), do(`window.fetch = () => new Promise(() => {}); location.hash = ""`), holds(`$("#heat").width > 0`))
}

func TestAPastedTokenThatIsLimitedToPlantsSeesNoAlarm(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	var token string
	if err := cluster.Connect(0).QueryRow(t.Context(), "SELECT shoal.create_token('viewer', 'read')").Scan(&token); err != nil {
		t.Fatal(err)
	}
	must(t, cluster, "SELECT shoal.limit_to_plants('viewer', ARRAY['north'])")
	err := chromedp.Do(openBrowser(t), chromedp.Navigate(cluster.HTTPURL(0)), chromedp.SendKeys("#password", token+" "), chromedp.Click("#login button"),
		shows("who", "viewer"), shows("cluster", "limited to some"), holds(`!$("#problem").innerText && $("#heat").hidden`))
	if err != nil {
		t.Error(err)
	}
}
