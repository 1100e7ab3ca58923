package console_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

func TestNothingOfADeviceStaysOnceAnotherIsChosenOrItsViewerIsLimited(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 1)
	must(t, cluster, `INSERT INTO readings VALUES ('south', 'l1', 'a', 'speed', now(), 4711), ('south', 'l1', 'b', 'heat', now(), 1);
		INSERT INTO text_readings VALUES ('south', 'l1', 'a', 'recipe', now(), 'secret'); INSERT INTO equipment (plant, line, device, model) VALUES ('south', 'l1', 'a', 'prototype');
		CREATE USER anna PASSWORD 'a long one'`)
	step := loggedIn(t, cluster)
	step("the heat map's first row", becomes("anna"), do(`const map = document.getElementById("heat"), { x, y } = map.getBoundingClientRect();
		map.dispatchEvent(new MouseEvent("click", { clientX: x + 200, clientY: y + 5 }))`), holds(`location.hash.includes("plant=south&line=l1")`), shows("device-names", "b"))
	step("a filter", visits("plant=south&line=l1&device=b"), shows("sensors", "heat"), chromedp.SendKeys("#sensor-filter", "heat"),
		visits("plant=south&line=l1&device=a&plot=speed&plot=recipe"), shows("sensors", "4711"))
	step("plots", holds(`$("#plots canvas")`), shows("plots", "secret"), shows("device-about", "prototype"))
	must(t, cluster, "SELECT shoal.limit_to_plants('anna', ARRAY['north'])")
	step("limited", holds(`!$("#plots canvas") && !/secret|prototype|4711/.test($("main").textContent)`), holds(`parseFloat(getComputedStyle($("#plots .problem")).marginLeft) > 0`))
}

func TestAChartBreaksAtEachEmptyBucketAndALogScaleStartsAtZero(t *testing.T) {
	step := loggedIn(t, nodetest.Start(t, 1))
	step("irregular buckets", chartTools, runs("SELECT to_timestamp(1e9 + 60 * n), n FROM unnest('{0,1,3,6,10,11,14,16,25,26,30}'::int[]) n"),
		holds(`inked(1e9 + 630, 10.5) && inked(1e9 + 180, 3) && !inked(1e9 + 120, 2) && !inked(1e9 + 1200, 20)`))
	step("irregular readings", runs("SELECT to_timestamp(1e9 + n), n FROM unnest('{0,1,3,6,10,11,14,16}'::int[]) n"), holds(`inked(1e9 + 2, 2)`))
	step("two rows", runs("SELECT to_timestamp(1e9 + 60 * n), n FROM unnest('{0,40}'::int[]) n"), holds(`inked(1e9 + 2400, 40) && !inked(1e9 + 1200, 20)`))
	step("a log scale", do(`import("./chart.js").then(({ lineChart }) => {
		window.scaled = lineChart(document.getElementById("sql-result"), ["rate"], { logarithmic: true });
		scaled.setData([[1, 2, 3], [0, 2, 500]]);
	})`), holds(`window.scaled?.axes[1]._values?.includes("100") && scaled.axes[1]._values.every((tick) => !(tick < 0))`))
}

func TestThePagesOwnQueriesAreNotAmongTheSlowStatements(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for name, poll := range map[string]string{"polled": "1", "typed": ""} {
		request, _ := http.NewRequestWithContext(t.Context(), "POST", cluster.HTTPURL(0)+"/console/sql", strings.NewReader("SELECT pg_sleep(0.05) AS "+name))
		request.Header = http.Header{"Authorization": {"Token " + cluster.Keys.Admin.Token}, "Shoal-Poll": {poll}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
	}
	cluster.Await(0, "1|0", "SELECT count(*) FILTER (WHERE query LIKE '%AS typed') || '|' || count(*) FILTER (WHERE query LIKE '%AS polled') FROM shoal.slow_statements")
}
