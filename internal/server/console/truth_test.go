package console_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"shoal/internal/server/console"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

// holds waits until an expression is true of the page.
func holds(expression string) action {
	poll := chromedp.PollFunction[bool](`() => { const $ = (selector) => document.querySelector(selector); return Boolean(`+expression+`); }`,
		chromedp.WithPollingInterval(50*time.Millisecond), chromedp.WithPollingTimeout(20*time.Second))
	return chromedp.Func(func(ctx context.Context, tab *chromedp.Target) error {
		if _, err := poll(ctx, tab); err != nil {
			return fmt.Errorf("%s: %w", expression, err)
		}
		return nil
	})
}

// runs sends a text from the SQL box, and waits for its outcome.
func runs(text string) action {
	return chromedp.Steps(chromedp.SetValue("#sql", text), do(`document.getElementById("sql-form").requestSubmit()`), holds(`$("#sql-stop").hidden`))
}

// loggedIn opens a node's page, and returns a function that takes steps on it.
func loggedIn(t *testing.T, cluster *nodetest.Cluster) func(name string, actions ...action) {
	browser := openBrowser(t)
	step := func(name string, actions ...action) {
		t.Helper()
		if err := chromedp.Do(browser, actions...); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	step("login", chromedp.Navigate(cluster.HTTPURL(0)), chromedp.SendKeys("#password", cluster.Keys.Admin.Password), chromedp.Click("#login button"), shows("who", "admin"))
	return step
}

// becomes logs in as a user whose password is "a long one".
func becomes(user string) action {
	return chromedp.Steps(chromedp.Click("#logout"), chromedp.WaitVisible("#login"), chromedp.SetValue("#user", user), chromedp.SendKeys("#password", "a long one"), chromedp.Click("#login button"), shows("who", user))
}

func TestLogOutLeavesNothingEvenIfTheNodeHangs(t *testing.T) {
	step := loggedIn(t, nodetest.Start(t, 1))
	step("a secret", runs("SELECT 'hunter2'"), shows("sql-result", "hunter2"))
	step("fields are not restored", holds(`[...document.querySelectorAll("main input, main textarea")].every((field) => field.autocomplete === "off")`))
	// The reload has not begun when the click returns.
	step("log out", do(`document.getElementById("logout").click();
		const kept = document.body.textContent + [...document.querySelectorAll("input, textarea")].map(({ value }) => value);
		if (kept.includes("hunter2")) throw new Error("the statement is still there")`), chromedp.WaitVisible("#login"))
}

func TestSQLBoxShowsAllThatHappened(t *testing.T) {
	tier.Long(t)
	step := loggedIn(t, nodetest.Start(t, 1))
	result := func(words string) action { return holds(fmt.Sprintf(`/%s/s.test($("#sql-result").innerText)`, words)) }
	step("a warning", runs("COMMIT"), result("WARNING.*no transaction in progress"))
	step("a hint", runs("COPY equipment FROM '/etc/passwd'"), result("Use STDIN"))
	step("a commit before an error", runs("CREATE TABLE c (n int PRIMARY KEY); COMMIT; BEGIN; INSERT INTO c VALUES (1); COMMIT; INSERT INTO c VALUES (2), (3); SELECT nothing FROM c"),
		result(`INSERT 0 1.*COMMIT.*INSERT 0 2, rolled back`), holds(`!$("#sql-result").innerText.includes("0 1, rolled")`), shows("sql-status", "42703"))
	step("two results", runs("BEGIN; SELECT 'first'; SELECT 'second'; COMMIT"), result("first.*second"))
	step("spaces and NULL", runs(`SELECT E'a  b\nc', NULL, 'NULL'`), result(`a  b\nc`),
		holds(`new Set([...document.querySelectorAll("#sql-result td")].slice(1).map((cell) => getComputedStyle(cell).fontStyle)).size === 2`))
	for _, time := range []string{"1700000000000", "'07/01/2027'"} {
		step("no time: "+time, runs("SELECT "+time+" AS time, 1"), holds(`!$("#sql-chart canvas")`))
	}
	step("epoch seconds", runs("SELECT 1700000000 AS time, 1"), holds(`$("#sql-chart canvas")`))
	step("a position", runs("SELECT 'é',\n  nothing"), shows("sql-status", "line 2, column 3"), holds(`$("#sql").selectionStart === 14`))
	step("no rows", runs("SELECT 1 AS heading WHERE false"), shows("sql-result", "heading"))
	step("too large", do(`document.getElementById("sql").value = "-".repeat(1100000); document.getElementById("sql-form").requestSubmit()`), shows("sql-status", "Nothing ran"))
	step("a reload", do(`document.getElementById("sql").value = ""`), chromedp.SendKeys("#sql", "SELECT 'draft'"), chromedp.Reload(), holds(`$("#sql").value === "SELECT 'draft'"`))
	step("a long number", runs("SELECT '2027-01-05 12:00:00+00'::timestamptz + n * interval '1 s', 1234567890125 FROM generate_series(1, 9) n"), holds(`(() => {
		const plot = $("#sql-chart .u-over"), { x, y } = plot.getBoundingClientRect();
		plot.dispatchEvent(new MouseEvent("mousemove", { clientX: x + 50, clientY: y + 50 }));
		return $("#sql-chart").innerText.includes("1234567890125");
	})()`))
}

func TestEveryTableOfRejectedReadingsIsListed(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 1)
	if _, err := cluster.Connect(0).Exec(t.Context(),
		`CREATE TABLE "Power" (plant text, line text, device text, meter text, at timestamptz, watts float8, PRIMARY KEY (plant, line, device, meter, at))`); err != nil {
		t.Fatal(err)
	}
	const device = ",plant=p,line=l,device=d "
	for _, post := range [][2]string{
		{"readings" + device + `state="on" 2000` + "\nPower" + device + "main=1 2000", ""},
		{"readings" + device + `state="tardy" 1000`, "1 kept in rejected_text_readings,"},
		{"readings" + device + "speed=1,count=9007199254740993i 2000", "1 kept in rejected_text_readings,"},
		{"Power" + device + "été=1 2000", ""},
		{"Power" + device + "été=4711 1000", "1 kept in rejected_Power,"},
	} {
		var reply struct{ Message string }
		call(t, "POST", cluster.HTTPURL(0)+"/write?precision=s", cluster.Keys.Admin.Token, post[0], &reply)
		if !strings.Contains(reply.Message, post[1]) {
			t.Errorf("%s got %q", post[0], reply.Message)
		}
	}
	step := loggedIn(t, cluster)
	step("all", holds(`["tardy", "9007199254740993", "4711"].every((value) => $("#rejected").innerText.includes(value))`))
	for filter, want := range map[string]string{"Late": "late: 2", "/p/l/d/count": "inexact: 1", "rejected_power": "late: 1", "ÉTÉ": "late: 1", "late power": "late: 1", "(.*": ""} {
		step(filter, do(`const filter = document.getElementById("rejected-filter"); filter.value = "`+filter+`"; filter.dispatchEvent(new Event("input"))`),
			holds(`$("#rejected-reasons").innerText === "`+want+`"`))
	}
}

func call(t *testing.T, method, url, token, body string, reply any) {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	request.Header.Set("Authorization", "Token "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	_ = json.NewDecoder(response.Body).Decode(reply) // A 204 has no body.
}

// awaitOverview runs a statement over and over, until an admin's overview is as wanted.
func awaitOverview(t *testing.T, cluster *nodetest.Cluster, statement string, wanted func(*console.Overview) bool) {
	t.Helper()
	connection := cluster.Connect(0)
	cluster.Eventually(func(ctx context.Context) error {
		if _, err := connection.Exec(ctx, statement); err != nil {
			return err
		}
		var overview console.Overview
		if call(t, "GET", cluster.HTTPURL(0)+"/console/overview?since=0", cluster.Keys.Admin.Token, "", &overview); !wanted(&overview) {
			return fmt.Errorf("the overview has %+v and %+v", overview.Nodes, overview.Traffic)
		}
		return nil
	})
}

func TestOverviewCountsInsertsAndKnowsItsOwnFullDisk(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	awaitOverview(t, cluster, "INSERT INTO readings VALUES ('p', 'l', 'd', 's', clock_timestamp(), 1)", func(o *console.Overview) bool { return o.Nodes[0].Load.WritesPerSecond > 0 })
	cluster.SetFreeDisk(0, 0)
	awaitOverview(t, cluster, "SELECT 1", func(o *console.Overview) bool { return o.Nodes[0].Problem == "disk full" })
}

func TestPageSaysWhatIsWrongOrUnknown(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 3)
	step := loggedIn(t, cluster)
	// The overview passes through window.change.
	step("set up", do(`const real = fetch;
		window.change = () => {};
		window.fetch = async (path, options) => {
			const response = await real(path, options);
			if (!path.startsWith("overview") || !response.ok) return response;
			const overview = await response.json();
			change(overview);
			return Response.json(overview);
		}`))
	step("no room", do(`window.change = ({ nodes }) => { nodes[0].problem = "memory full"; nodes[1].problem = "disk full"; }`),
		holds(`/memory.*disk/is.test($("#problem").innerText) && $("#nodes").innerText.includes("memory full")`))
	step("an outage breaks the charts' lines", do(`window.change = (overview) => { overview.traffic = [0, 2, 35, 37, 39].map((after) => [overview.now + after, 1, 0, 0, 1]); }`), holds(`Number($("#rates").dataset.gaps) > 0`))

	step("a selection", do(`window.change = () => {}`), holds(`!$("#problem").innerText`), do(`getSelection().selectAllChildren(document.querySelector("#nodes td"))`),
		holds(`$("#nodes").innerText.includes("not updated")`))
	cluster.Crash(1, 2)
	step("lost nodes", holds(`[...document.querySelectorAll("#nodes tr")].some(({ cells }) => cells[3].innerText === "suspect" && cells[4].innerText === "")`),
		holds(`$("#weak").innerText.includes("(meta)")`))
	step("no answers", do(`window.change = (overview) => Object.assign(overview, { ranges: null, weak: null, rangesKnown: false, eventsKnown: false })`),
		holds(`["#weak", "#events"].every((id) => $(id).innerText.includes("not known")) && $("#totals").innerText.includes("unknown")`))
	step("a wrong password", do(`sessionStorage.authorization = "Basic " + btoa("admin:wrong")`),
		holds(`$("#problem").innerText.includes("cannot confirm") && !$("#problem").innerText.includes("does not answer")`))
}

func TestPageGivesTheCommandThatEndsAWait(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 3)
	step := loggedIn(t, cluster)
	cluster.Crash(1, 2)
	cluster.Restart(1)
	step("a wait", shows("problem", "bring back node 3"), shows("problem", "shoal vouch 2"), shows("weak", "waits for node 3"))
	cluster.Vouch(1)
	step("its end", holds(`!$("#problem").innerText.includes("shoal vouch")`))
}

func TestNodeThatStartsAloneDoesNotCallOthersUp(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	cluster.Crash(0, 1, 2)
	cluster.Restart(0)
	var overview console.Overview
	call(t, "GET", cluster.HTTPURL(0)+"/console/overview?since=0", cluster.Keys.Admin.Token, "", &overview)
	if len(overview.Nodes) != 3 || overview.Now < 1e9 || overview.Nodes[0].State != "live" || overview.Nodes[1].State == "live" || overview.Nodes[2].State == "live" {
		t.Errorf("at %v, the nodes are %+v", overview.Now, overview.Nodes)
	}
}

func TestANodeWithNoClockShowsNoEvents(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	cluster.Await(0, "t", "SELECT count(*) > 0 FROM shoal.events")
	cluster.Crash(1, 2)
	var overview console.Overview
	call(t, "GET", cluster.HTTPURL(0)+"/console/overview?since=0", cluster.Keys.Admin.Token, "", &overview)
	if len(overview.Nodes) != 3 || overview.Events != nil || overview.EventsKnown {
		t.Errorf("it shows %d nodes, and the events %+v", len(overview.Nodes), overview.Events)
	}
}

func TestAReaderIsToldWhatIsNotTheirsToSee(t *testing.T) {
	tier.Long(t)
	cluster := nodetest.Start(t, 1)
	for _, statement := range []string{"CREATE USER anna PASSWORD 'a long one'", "SELECT pg_sleep(0.2)", "SELECT shoal.split('south', 'l9')", "SELECT shoal.split('west', 'l1')"} {
		must(t, cluster, statement)
	}
	step := loggedIn(t, cluster)
	step("an admin", shows("slow", "pg_sleep"), holds(`!$("#slow-note").innerText.includes("your own")`))
	step("a reader", becomes("anna"), shows("slow-note", "your own"), shows("events", "south"))
	step("a filter", chromedp.SendKeys("#event-filter", "L9 split"), shows("events", "south"), chromedp.SendKeys("#event-filter", " north"), shows("events", "None."),
		do(`const filter = document.getElementById("event-filter"); filter.value = ""; filter.dispatchEvent(new Event("input"))`), shows("events", "south"))
	must(t, cluster, "SELECT shoal.limit_to_plants('anna', ARRAY['north'])")
	step("limited", holds(`!$("#limited").hidden`), holds(`!$("main").textContent.includes("south") && !$("#totals").innerText.includes("Ranges")`), shows("events", "limited"))
}
