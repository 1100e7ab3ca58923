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

// clicks waits for a link with the given words, and follows it.
func clicks(id, words string) action {
	find := fmt.Sprintf(`[...document.querySelectorAll("#%s a")].find((a) => a.innerText.includes(%q))`, id, words)
	return chromedp.Steps(holds(find), do(find+".click()"))
}

func TestAnEngineerFindsAndPlotsASensorWithNoSQL(t *testing.T) {
	tier.Long(t)
	const odd = `Pômpe "Été" & o'k/<b id=injected>`
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	must := func(statement string, args ...any) {
		t.Helper()
		if _, err := connection.Exec(t.Context(), statement, args...); err != nil {
			t.Fatal(err)
		}
	}
	must("INSERT INTO readings SELECT 'north', 'l1', $1, 'flow', now() - n * interval '1 minute', n FROM generate_series(2, 31) n", odd)
	must("INSERT INTO readings SELECT 'north', 'l1', $1, 'retired', '2020-01-01'::timestamptz + n * interval '1 minute', n FROM generate_series(1, 7) n", odd)
	must("INSERT INTO readings SELECT 'north', 'l1', 'd' || n, 'flow', now(), 1 FROM generate_series(1, 400) n")
	must("INSERT INTO text_readings VALUES ('south', 'l9', 'mixer', 'recipe', now(), 'rye')")
	must("INSERT INTO work_orders (plant, line, device, id, summary) VALUES ('north', 'l1', $1, 1, 'Replace the seal')", odd)
	must("INSERT INTO equipment (plant, line, device, model) VALUES ('north', 'l1', $1, 'P-100')", odd)
	step := loggedIn(t, cluster)
	points := func(n int) action {
		return holds(fmt.Sprintf(`$("#plots .plot:last-child")?.dataset.points === "%d"`, n))
	}

	step("a line", do(`document.getElementById("to-data").click()`), clicks("plant-names", "north"), clicks("line-names", "l1"), shows("device-names", "There are more"))
	step("a filter", chromedp.SendKeys(`input[placeholder="Filter devices"]`, "\"éTÉ"), holds(`$("#device-names").children.length === 1`), clicks("device-names", "Pômpe"))
	step("the device", shows("device-name", odd), shows("device-about", "P-100"), shows("orders", "Replace the seal"), holds(`!$("#injected")`))
	step("a plot", clicks("sensors", "flow"), points(30))
	must("INSERT INTO readings VALUES ('north', 'l1', $1, 'flow', now(), 4711)", odd)
	step("it is live", points(31), shows("sensors", "4711"))
	step("a silent sensor", clicks("sensors", "retired"), points(7), shows("plots", "Nothing newer than 2020-01-01 00:07:00"))
	step("a chosen time", do(`document.getElementById("until").value = "2020-01-01T00:04"; document.getElementById("until").dispatchEvent(new Event("change"))`),
		points(4), shows("plots", "It has no readings in this time"))
	step("dragging", do(`{
		const over = document.querySelector("#plots .u-over"), { right, top, width } = over.getBoundingClientRect();
		for (const [type, minutes] of [["mouseenter", 7], ["mousedown", 7], ["mousemove", 3], ["mouseup", 3]]) {
			over.dispatchEvent(new MouseEvent(type, { clientX: right - width * minutes / 60, clientY: top + 9, movementX: 1, bubbles: true }));
		}
	}`), holds(`$("#window").value === "5 minutes"`), points(1))
	step("later", chromedp.Click("#later"), holds(`$("#until").value > "2020-01-01T00:03"`), chromedp.Click("#later"), points(5))
	step("the present", chromedp.Click("#live"), shows("plots", "Nothing newer than"))
	step("the address holds it all", chromedp.Reload(), holds(`document.querySelectorAll("#plots canvas").length === 2`))
	step("texts", clicks("plant-names", "south"), clicks("line-names", "l9"), clicks("device-names", "mixer"), clicks("sensors", "recipe"), shows("plots", "rye"))

	must("SELECT shoal.split('south', 'l9')")
	step("from the heat map", do(`document.getElementById("to-cluster").click()`), holds(`(() => {
		const map = $("#heat"), { x, y, width } = map.getBoundingClientRect();
		map.dispatchEvent(new MouseEvent("click", { clientX: x + width - 5, clientY: y + 270 }));
		if (location.hash.includes("plant=south&line=l9")) return true;
		location.hash = "";
	})()`), shows("device-names", "mixer"))
}

func TestALoginKeepsItsUserWhoMayHaveAColon(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	if _, err := cluster.Connect(0).Exec(t.Context(), `CREATE USER "a:b" PASSWORD 'a long one'`); err != nil {
		t.Fatal(err)
	}
	logIn := func(password string) action {
		return chromedp.Steps(chromedp.SendKeys("#password", password), chromedp.Click("#login button"))
	}
	err := chromedp.Do(openBrowser(t), chromedp.Navigate(cluster.HTTPURL(0)), chromedp.WaitVisible("#login"), chromedp.SetValue("#user", "a:b"), logIn("wrong"),
		shows("login-problem", "wrong"), holds(`$("#user").value === "a:b" && document.activeElement === $("#password")`), logIn("a long one"), shows("who", "a:b"))
	if err != nil {
		t.Error(err)
	}
}

func TestAPageThatOpensLaterShowsWhatWentWrong(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 3)
	cluster.AwaitReplication()
	connection := cluster.Connect(0)
	if _, err := connection.Exec(t.Context(), "SELECT pg_sleep(0.2) AS sluggish"); err != nil {
		t.Fatal(err)
	}
	cluster.Crash(1, 2)
	cluster.Eventually(func(ctx context.Context) error {
		if _, err := connection.Exec(ctx, "TABLE equipment"); err == nil {
			return fmt.Errorf("a query was answered")
		}
		var overview console.Overview
		call(t, "GET", cluster.HTTPURL(0)+"/console/overview?since=0", cluster.Keys.Admin.Token, "", &overview)
		if !slices.ContainsFunc(overview.Traffic, func(step [5]float64) bool { return step[1] == 0 && step[2] > 0 }) {
			return fmt.Errorf("no step has only errors: %v", overview.Traffic)
		}
		return nil
	})
	cluster.Restart(1)
	cluster.Restart(2)
	cluster.AwaitReplication()
	step := loggedIn(t, cluster)
	step("history", holds(`$("#rates").dataset.points > 1`), shows("slow", "sluggish"), shows("slow", "58000"), shows("queries", "sluggish"), shows("events", "refusing"), shows("events", "serving"))
}
