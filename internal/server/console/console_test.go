package console_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"shoal/internal/server/node/nodetest"
)

func openBrowser(t *testing.T) context.Context {
	program, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.WindowSize(1400, 1000),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(time.Minute))
	ctx, stopWaiting := context.WithTimeout(context.Background(), 2*time.Minute)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); stopBrowser(); stopWaiting() })
	return ctx
}

type action = chromedp.Action[chromedp.Void]

// shows waits until an element's text holds the wanted words.
func shows(id, words string) action {
	poll := chromedp.PollFunction[bool](`(id, words) => document.getElementById(id).innerText.includes(words)`,
		chromedp.WithPollingArgs(id, words), chromedp.WithPollingInterval(50*time.Millisecond), chromedp.WithPollingTimeout(time.Minute))
	return chromedp.Func(func(ctx context.Context, tab *chromedp.Target) error {
		_, err := poll(ctx, tab)
		for reloads := 0; err != nil && reloads < 10 && !errors.Is(err, chromedp.ErrPollingTimeout); reloads++ {
			time.Sleep(100 * time.Millisecond) // Logging in or out loads the page anew, which ends a poll.
			_, err = poll(ctx, tab)
		}
		return err
	})
}

// do runs a script in the page.
func do(script string) action {
	return chromedp.Func(func(ctx context.Context, tab *chromedp.Target) error {
		_, err := chromedp.Evaluate[bool]("{"+script+"}; true")(ctx, tab)
		return err
	})
}

func TestConsoleInABrowser(t *testing.T) {
	browser := openBrowser(t)
	cluster := nodetest.Start(t, 3)
	connection := cluster.Connect(0)
	const markup = `<img src=x id=injected>`
	for _, statement := range []string{
		"INSERT INTO readings SELECT 'p', 'l', $1, 's', now() - n * interval '1 second', sin(n / 9.0) FROM generate_series(1, 100) n",
		"SELECT shoal.split('p', 'l', $1)",
	} {
		if _, err := connection.Exec(t.Context(), statement, markup); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := connection.Exec(t.Context(), "INSERT INTO readings VALUES ('p', 'l', $1, 's', '2020-01-01', 1)", markup); err == nil {
		t.Fatal("a late reading was saved")
	}

	logIn := func(password string) action {
		return chromedp.Steps(chromedp.SendKeys("#password", password), chromedp.Click("#login button"))
	}
	crash := func(slot int) action {
		return chromedp.Func(func(context.Context, *chromedp.Target) error { cluster.Crash(slot); return nil })
	}
	query := func(text string) action {
		// The tables above the button grow as the page polls, so one script finds its place and clicks what is there.
		return chromedp.Steps(chromedp.SetValue("#sql", text), chromedp.WaitVisible("#sql-run"), do(`const b = document.getElementById("sql-run");
			b.scrollIntoView({block: "center"}); const r = b.getBoundingClientRect(); document.elementFromPoint(r.x + r.width/2, r.y + r.height/2).click()`))
	}
	for _, step := range []struct {
		name    string
		actions []action
	}{
		{"wrong password", []action{chromedp.Navigate(cluster.HTTPURL(1)), logIn("wrong"), shows("login-problem", "wrong")}},
		{"login", []action{logIn(cluster.Keys.Admin.Password), shows("totals", "3 of 3"), shows("nodes", "machine2")}},
		{"names", []action{shows("events", markup), shows("rejected", markup)}},
		{"error", []action{query("SELECT nothing"), shows("sql-status", "42703")}},
		{"chart", []action{query("SELECT ts, device, value FROM readings"), shows("sql-status", "SELECT 100"), shows("sql-chart", markup+" value")}},
		{"user and counts", []action{shows("who", "admin"), shows("rejected-reasons", ": 1")}},
		{"one name twice", []action{query("SELECT ts, avg(value), avg(-value) FROM readings GROUP BY 1"), shows("sql-chart", "avg (column 3)")}},
		{"many series", []action{query("SELECT now(), n::text, n FROM generate_series(1, 20) n"), shows("sql-chart", "16 of 20")}},
		{"long result", []action{query("INSERT INTO equipment SELECT 'p', 'l', n::text FROM generate_series(1, 10001) n RETURNING device"), shows("sql-status", "first 10000 rows")}},
		{"after a long result", []action{query("SELECT * FROM equipment; SELECT count(*) FROM equipment"), shows("sql-result", "10001")}},
		{"double click", []action{
			chromedp.SetValue("#sql", "UPDATE equipment SET model = concat(model, 'x') WHERE device = '1' RETURNING model"),
			do(`const form = document.getElementById("sql-form"); form.requestSubmit(); form.requestSubmit()`), shows("sql-status", "UPDATE 1"),
			query("SELECT '[' || model || ']' FROM equipment WHERE device = '1'"), shows("sql-result", "[x]")}},
		{"login ends", []action{do(`sessionStorage.authorization = "Token revoked"`), chromedp.WaitVisible("#login"), shows("login-problem", "no longer valid"),
			do(`if (document.body.textContent.includes("[x]")) throw new Error("the last result is still there")`),
			logIn(cluster.Keys.Admin.Password), shows("totals", "3 of 3")}},
		{"lost node", []action{crash(2), shows("weak", "2 of 3 voters"), shows("problem", "Not answering: node 3")}},
		{"lost majority", []action{crash(0), shows("problem", "no majority")}},
		{"lost page", []action{crash(1), shows("problem", "What is shown is from")}},
	} {
		if err := chromedp.Do(browser, step.actions...); err != nil {
			page, _ := chromedp.Run(browser, chromedp.Evaluate[string](`["sql-status", "sql-result"].map(id => document.getElementById(id).innerText.slice(0, 300)).join("; ")`))
			t.Fatalf("%s: %v; the SQL box shows: %s", step.name, err, page)
		}
	}

	if page, err := chromedp.Run(browser, chromedp.OuterHTML("body")); err != nil || strings.Contains(page, `id="injected"`) {
		t.Errorf("a device's name became markup, or %v", err)
	}
}
