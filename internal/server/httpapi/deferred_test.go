package httpapi_test

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node"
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
	cluster := nodetest.Start(t, 1, func(c *node.Config) { c.TableWait = time.Hour })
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

const strays = `SELECT string_agg(concat_ws(' ', sensor, value, reason), ', ' ORDER BY sensor) FROM (` +
	`SELECT sensor, value::text, reason FROM rejected_readings UNION ALL SELECT sensor, value, reason FROM rejected_text_readings) r`

func TestLinesThatHaveWaitedInVainForTheirTableAreKeptAsRejected(t *testing.T) {
	cluster := nodetest.Start(t, 1, func(c *node.Config) { c.TableWait = time.Nanosecond })
	admin := cluster.Connect(0)
	token := "Token " + queryText(t, admin, "SELECT shoal.create_token('gateway', 'ingest')")
	queryText(t, admin, "SELECT shoal.limit_to_plants('gateway', '{p}')")
	const device = ",plant=p,line=l,device=d"
	const body = "readings" + device + " s=1 1000\npower" + device + ",quality=Good s=1 1000\nmalformed\nflow" + device + " s=1,t=\"on\" 1000\nflow" + device + " u=2,quality=\"Bad\" 1000"
	for i, step := range []struct {
		body, deferring string
		status          int
		says            string
	}{
		{body, "", 503, `"rejected":0,"malformed":1,"deferred":3`},
		{body, "wait", 503, `"rejected":0,"malformed":1,"deferred":3`},
		{body, "", 400, `"saved":1,"rejected":5,"malformed":1,"lines":[{"line":2,"reason":"stray: no table is named \"power\"`},
		{body + "\npower,plant=q,line=l,device=d s=1 1000", "?", 403, `"rejected":5,"malformed":1,"deferred":1,"deferred_lines":[6]`},
	} {
		if got := send(t, "POST", cluster.HTTPURL(0)+"/api/v2/write", step.body, "Authorization", token, "X-Shoal-Deferred", step.deferring); got.status != step.status || !strings.Contains(got.body, step.says) {
			t.Errorf("post %d got %d %s", i, got.status, got.body)
		}
	}
	queryText(t, admin, "CREATE TABLE power (LIKE readings INCLUDING ALL)")
	queryText(t, admin, "INSERT INTO power SELECT plant, line, device, substr(sensor, length('stray:power.') + 1), ts, value FROM rejected_readings WHERE reason = 'stray' AND starts_with(sensor, 'stray:power.') ORDER BY ts")
	expect(t, admin, [][2]string{
		{strays, "stray:flow.quality Bad stray, stray:flow.s 1 stray, stray:flow.t on stray, stray:flow.u 2 stray, bad, stray:power.s 1 stray, stray:power.s.quality Good stray"},
		{"SELECT count(*) FROM readings", "1"}, {"SELECT sensor || value FROM power", "s1"}}...)
}

func TestStraysAreJudgedByTheQualityCodesOfTheTableThatKeepsThem(t *testing.T) {
	cluster := nodetest.Start(t, 1, func(c *node.Config) { c.TableWait = time.Nanosecond })
	admin := cluster.Connect(0)
	token := "Token " + queryText(t, admin, "SELECT shoal.create_token('gateway', 'ingest')")
	queryText(t, admin, "ALTER TABLE readings SET (quality_codes = 'da')")
	const device = "readngs,plant=p,line=l,device=d"
	for range 2 {
		send(t, "POST", cluster.HTTPURL(0)+"/api/v2/write", device+",quality=0 a=1 1000\n"+device+" b=2,quality=0i 1000\n"+device+",quality=192 c=3 1000", "Authorization", token)
	}
	expect(t, admin, [2]string{strays,
		"stray:readngs.a 1 stray, bad, stray:readngs.a.quality 0 stray, stray:readngs.b 2 stray, bad, stray:readngs.c 3 stray, stray:readngs.c.quality 192 stray, stray:readngs.quality 0 stray"})
}

func TestAPostThatCannotBeSentAgainLosesNoLineOfAMissingTable(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	token := "Token " + queryText(t, admin, "SELECT shoal.create_token('gateway', 'ingest')")
	// The second is long enough to be saved in pieces.
	for sensor, filling := range map[string]string{"a": "", "b": strings.Repeat("#"+strings.Repeat("-", 1<<10)+"\n", 9<<10)} {
		body := "readings,plant=p,line=l,device=d " + sensor + "=1\n" + filling + "power,plant=p,line=l,device=d " + sensor + "=2"
		if got := send(t, "POST", cluster.HTTPURL(0)+"/write", body, "Authorization", token); got.status != 400 {
			t.Errorf("got %d %s", got.status, got.body)
		}
	}
	expect(t, admin, [][2]string{{strays, "stray:power.a 2 stray, stray:power.b 2 stray"}, {"SELECT count(*) FROM readings", "2"}}...)
}

func TestStraysAreNoReadingsOfTheTableThatKeepsThem(t *testing.T) {
	for _, keeper := range []string{"readings", "temps"} {
		cluster := nodetest.Start(t, 1)
		admin := cluster.Connect(0)
		token := "Token " + queryText(t, admin, "SELECT shoal.create_token('gateway', 'ingest')")
		if keeper != "readings" {
			queryText(t, admin, "ALTER TABLE readings RENAME TO "+keeper)
		}
		const device = ",plant=p,line=l,device=d "
		body := keeper + device + "s=1\npower" + device + "l1.volts=230\npower.l1" + device + "volts=230"
		if got := send(t, "POST", cluster.HTTPURL(0)+"/write", body, "Authorization", token); got.status != 400 || !strings.Contains(got.body, "2 kept in rejected_"+keeper) {
			t.Errorf("got %d %s", got.status, got.body)
		}
		kept := [2]string{"SELECT string_agg(sensor, ' ' ORDER BY length(sensor)) FROM rejected_" + keeper, `stray:power.l1.volts stray:"power.l1".volts`}
		queryText(t, admin, "ALTER TABLE "+keeper+" SET (backfill = on)")
		expect(t, admin, kept, [2]string{"SELECT shoal.backfill('" + keeper + "', 'true')", "0"})
		expect(t, admin, [2]string{"SELECT count(*) FROM rejected_" + keeper + " WHERE received_at BETWEEN now() - interval '1 hour' AND now()", "2"})
	}
}

func TestAPostWithNoTimestampsIsNotDoubledByAForbiddenPlant(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	token := "Token " + queryText(t, admin, "SELECT shoal.create_token('gateway', 'ingest')")
	var body strings.Builder
	// The larger is saved in several pieces.
	for _, devices := range []int{1, 60_000} {
		body.Reset()
		for device := range devices {
			fmt.Fprintf(&body, "readings,plant=p,line=%d,device=%d s=1,t=2\n", devices, device)
		}
		fmt.Fprintf(&body, "readings,plant=q,line=%d,device=d s=1 1", devices)
		for _, try := range []struct {
			plants string
			status int
		}{{"{p}", 403}, {"{p,q}", 204}} {
			queryText(t, admin, "SELECT shoal.limit_to_plants('gateway', '"+try.plants+"')")
			if got := send(t, "POST", cluster.HTTPURL(0)+"/write", body.String(), "Authorization", token); got.status != try.status {
				t.Fatalf("with the plants %s, the post got %d %s", try.plants, got.status, got.body)
			}
		}
		expect(t, admin, [2]string{fmt.Sprintf("SELECT count(*) FROM readings WHERE line = '%d'", devices), strconv.Itoa(2*devices + 1)})
	}
}
