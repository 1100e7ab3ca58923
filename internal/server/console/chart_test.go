package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"shoal/internal/server/node/nodetest"
)

// chartTools gives scripts the newest chart as it is on the screen: whether a value at a time has a colour, and what pointing at a time says.
var chartTools = do(`
	window.uPlot = new Proxy(uPlot, { construct: (real, args) => (args[2].chart = new real(...args)) });
	window.chart = () => document.querySelector("#data:not([hidden]) .uplot, #sql-chart .uplot")?.parentElement.chart;
	window.inked = (time, value) => {
		const u = chart(), [x, y] = [u?.valToPos(time, "x", true), u?.valToPos(value, "y", true)].map(Math.round);
		if (!Number.isFinite(x + y)) return undefined;
		const { data } = u.ctx.getImageData(x - 2, y - 2, 5, 5);
		return data.some((red, i) => i % 4 === 0 && data[i + 3] > 30 && Math.abs(red - data[i + 2]) > 50);
	};
	window.legendAt = (time) => {
		chart().setCursor({ left: chart().valToPos(time, "x"), top: 9 });
		return [...chart().root.querySelectorAll(".u-value")].map((cell) => cell.textContent).slice(1).join("|");
	}`)

func must(t *testing.T, cluster *nodetest.Cluster, statement string) {
	t.Helper()
	if _, err := cluster.Connect(0).Exec(t.Context(), statement); err != nil {
		t.Fatal(err)
	}
}

func visits(place string) action { return do(fmt.Sprintf(`location.hash = "data?%s"`, place)) }

func TestAQuerysChartInventsAndHidesNothing(t *testing.T) {
	step := loggedIn(t, nodetest.Start(t, 1))
	step("set up", chartTools)
	step("a series with no row", runs("SELECT to_timestamp(1e9 + n), s, n FROM generate_series(1, 3) n, unnest('{a,b}'::text[]) s WHERE n < 3 OR s = 'a' ORDER BY 1, 2"),
		holds(`inked(1e9 + 3, 3) && legendAt(1e9 + 2) === "2|2" && legendAt(1e9 + 3) === "3|"`))
	step("values between NULLs", runs("SELECT to_timestamp(1e9 + 60 * n), CASE n % 5 WHEN 0 THEN n END FROM generate_series(1, 480) n"), holds(`inked(1e9 + 6000, 100)`))
	step("a silence", runs("SELECT to_timestamp(1e9 + n), n FROM generate_series(1, 900) n WHERE n NOT BETWEEN 300 AND 600"), holds(`inked(1e9 + 100, 100) && !inked(1e9 + 450, 450)`))
	step("microseconds apart", runs("SELECT to_timestamp(1e9) + n * interval '10 us', CASE n WHEN 150 THEN 999 ELSE 1 END FROM generate_series(1, 500) n"),
		holds(`inked(1e9 + 0.0015, 990) && legendAt(1e9 + 0.0015) === "999"`), shows("sql-chart", "40.001500Z"))
	step("a NaN", runs("SELECT now(), 'NaN'::float8"), shows("sql-chart", "not drawn"))
}

func TestASensorsPlotInventsAndHidesNothing(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	must(t, cluster, `INSERT INTO readings SELECT 'p', 'l', 'd', sensor, to_timestamp(1e9 + n), value FROM generate_series(0, 3590) n, LATERAL (VALUES
		('silent', CASE WHEN n < 900 THEN 20::float8 WHEN n > 2700 THEN 80 END), ('twice', CASE n WHEN 900 THEN 20 WHEN 2700 THEN 80 END),
		('counter', 123456780 + n / 10), ('spike', CASE n WHEN 1000 THEN 'NaN'::float8 WHEN 1001 THEN 999 ELSE 1 END)) v (sensor, value) WHERE value IS NOT NULL;
		INSERT INTO readings VALUES ('p', 'l', 'd', 'early', now() + '50 s', 1), ('p', 'l', 'd', 'live', now(), 1);
		INSERT INTO text_readings VALUES ('p', 'l', 'd', 'recipe', now() - interval '3 days', 'stale'), ('p', 'l', 'd', 'recipe', now(), 'fresh')`)
	step := loggedIn(t, cluster)
	plots := func(sensor, more string) action {
		return chromedp.Steps(visits("plant=p&line=l&device=d&plot="+sensor+more), shows("plots", sensor))
	}
	step("ahead of the clock", chartTools, plots("early", ""), holds(`/early/.test($("#sensors").innerText) && !/-\d/.test($("#sensors").innerText)`))
	for _, sensor := range []string{"silent", "twice"} {
		step(sensor, plots(sensor, ""), holds(`inked(1e9 + 895, 20) && inked(1e9 + 2700, 80) && !inked(1e9 + 1800, 50)`))
	}
	step("all digits", plots("counter", ""), holds(`inked(1e9 + 590, 123456839) && legendAt(1e9 + 590) === "123456839|123456839|123456839"`))
	step("a spike beside a NaN", plots("spike", ""), holds(`inked(1e9 + 1000, 950) && legendAt(1e9 + 1000).endsWith("|1|999")`), shows("plots", "NaN"))
	step("dragging over the last third", do(`chart().setSelect({ left: chart().valToPos(1e9 + 2400, "x"), width: chart().over.clientWidth / 3 })`),
		holds(`/^12\d\d seconds$/.test($("#window").value) && Date.parse($("#until").value + "Z") <= (1e9 + 3590) * 1000`))
	step("texts of the window", plots("recipe", "&window=5+minutes"), shows("plots", "fresh"), holds(`!$("#plots").innerText.includes("stale")`))
	step("earlier beside a silent sensor", plots("silent", "&plot=live"), holds(`document.querySelectorAll("#plots canvas").length === 2`), do(`document.getElementById("earlier").click()`),
		holds(`Date.now() - Date.parse($("#until").value + "Z") < 3000e3`))
}

func TestChartsMarkHugeValuesAndBreakAtEmptyBuckets(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	must(t, cluster, `INSERT INTO readings SELECT 'p', 'l', 'd', sensor, to_timestamp(1e9 + n), value FROM generate_series(0, 3590) n, LATERAL (VALUES
		('fault', CASE n WHEN 1000 THEN 3.4e38 WHEN 2000 THEN -3.4e38 ELSE 20 + n / 100 END::float8), ('overflow', CASE WHEN n IN (1000, 1001) THEN 1.79e308 ELSE 20 + n / 100 END),
		('gap', CASE WHEN n NOT BETWEEN 1800 AND 1839 THEN n END)) v (sensor, value) WHERE value IS NOT NULL`)
	step := loggedIn(t, cluster)
	const axis = `chart().scales.y.max < 100 && chart().axes[1]._values.length > 1`
	step("set up", chartTools, do(`window.marked = (time, edge) => inked(time, chart().scales.y[edge] - (edge === "max" ? 1 : -1) * (chart().scales.y.max - chart().scales.y.min) / 25)`))
	for huge, text := range map[string]string{"1.79e308": "1.79e+308", "3.4e38": "3.4e+38"} {
		step(huge, runs("SELECT to_timestamp(1e9 + n), CASE n WHEN 10 THEN "+huge+" ELSE 20 + n END::float8 FROM generate_series(1, 60) n"), shows("sql-chart", "triangle"),
			holds(axis+` && marked(1e9 + 10, "max") && !marked(1e9 + 20, "max") && inked(1e9 + 30, 50) && legendAt(1e9 + 10) === "`+text+`"`))
	}
	step("only huge values", runs("SELECT to_timestamp(1e9 + n), 1e300::float8 FROM generate_series(1, 9) n"), shows("sql-chart", "triangle"))
	for _, last := range []int{10, 13} {
		step("empty buckets", runs(fmt.Sprintf("SELECT to_timestamp(1e9 + 60 * n), n FROM generate_series(1, 20) n WHERE n NOT BETWEEN 10 AND %d", last)),
			holds(`inked(1e9 + 330, 5.5) && !inked(1e9 + 630, 10.5)`))
	}
	const labels = `chart()?.series.slice(1).map(({ label }) => label).join()`
	const grouped = "SELECT to_timestamp(1e9 + n / 4), count(*), n % 2 AS lane, avg(n) FROM generate_series(0, 39) n GROUP BY 1, 3 ORDER BY 1, 3"
	step("an integer group", runs(grouped), holds(labels+` === "lane 0 count,lane 0 avg,lane 1 count,lane 1 avg"`))
	step("one in a subquery", runs("SELECT * FROM ("+grouped+") t"), holds(labels+` === "lane 0 count,lane 0 avg,lane 1 count,lane 1 avg"`))
	step("groups at different times", runs("SELECT to_timestamp(1e9 + n), n / 5 AS batch, avg(n) FROM generate_series(0, 9) n GROUP BY 1, batch ORDER BY 1"), holds(labels+` === "batch 0 avg,batch 1 avg"`))
	step("NULL and no text", runs("SELECT now(), s, 1 AS n FROM (VALUES (NULL), ('')) t (s)"), holds(labels+` === "NULL n,'' n"`))
	step("parts of a second", runs("SELECT to_timestamp(1e9) + n * interval '10 ms', n FROM generate_series(1, 20) n"), holds(`new Set(chart().axes[0]._values).size > 3`))

	plots := func(sensor string) action {
		return chromedp.Steps(visits("plant=p&line=l&device=d&plot="+sensor), shows("plots", sensor))
	}
	step("a fault", plots("fault"), shows("plots", "triangle"), holds(axis+` && marked(1e9 + 1000, "max") && marked(1e9 + 2000, "min") && legendAt(1e9 + 1000) === "30|30|3.4e+38"`))
	step("an overflow", plots("overflow"), shows("plots", "triangle"), holds(axis+` && marked(1e9 + 1000, "max") && inked(1e9 + 2050, 40)`))
	step("four empty buckets", plots("gap"), holds(`inked(1e9 + 1700, 1705) && chart().series[1]._paths.gaps.length === 1`))
	step("a sensor that the device lacks", plots("none"), clicks("plots", "Remove"), holds(`!$("#plots .plot")`))
}
