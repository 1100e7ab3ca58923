package httpapi_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"shoal/internal/server/node/nodetest"
)

// statusStep is a post, in which @ stands for the tags of a device and times are in seconds.
type statusStep struct {
	device, body string
	status       int
	// want has the device's values with their statuses, and then its rejected values with their reasons.
	want string
}

func postSteps(t *testing.T, cluster *nodetest.Cluster, steps ...statusStep) {
	t.Helper()
	reader := cluster.Connect(0)
	for _, step := range steps {
		body := strings.ReplaceAll(step.body, "@", "readings,plant=p,line=l,device="+step.device)
		if got := send(t, "POST", cluster.HTTPURL(0)+"/write?precision=s", body, "Authorization", "Token "+cluster.Keys.Admin.Token); got.status != step.status {
			t.Errorf("%s: %q got %d %s", step.device, step.body, got.status, got.body)
		}
		kept := queryText(t, reader, `SELECT concat_ws(' ', sensor, value, word) FROM (
			SELECT 1, r.device, r.sensor, r.ts, r.value, q.value FROM readings r
			LEFT JOIN text_readings q ON (q.plant, q.line, q.device, q.sensor, q.ts) = (r.plant, r.line, r.device, r.sensor || '.quality', r.ts)
			UNION ALL SELECT 2, device, sensor, ts, value, reason FROM rejected_readings
			) t (n, device, sensor, ts, value, word) WHERE device = '`+step.device+`' ORDER BY n, ts, sensor, value`)
		if kept != step.want {
			t.Errorf("%s: %q left %q, want %q", step.device, step.body, kept, step.want)
		}
	}
}

func TestAZeroIsInDoubtUnlessItsDeviceShowsItToBeGood(t *testing.T) {
	postSteps(t, nodetest.Start(t, 1), []statusStep{
		{"together", "@,quality=192 a=3 1\n@,quality=0 b=-9 1", 400, "a 3 192; b -9 doubtful status"},
		{"together", "@,quality=0 b=-8 2", 400, "a 3 192; b -9 doubtful status; b -8 doubtful status"},
		{"together", "@,quality=192 b=80 3\n@,quality=0 b=-7 4", 204, "a 3 192; b 80 192; b -9 doubtful status; b -8 doubtful status; b -7 bad"},
		{"later", "@,quality=0 b=5 1", 204, "b 5 0"},
		{"later", "@,quality=192 a=3 2", 204, "b 5 0; a 3 192"},
		{"later", "@,quality=0 b=5 3", 400, "b 5 0; a 3 192; b 5 doubtful status"},
		{"field", `@,sensor=a value=3,quality="192" 1`, 204, "a 3 192"},
		{"field", `@,sensor=b value=4,quality="0" 2`, 400, "a 3 192; b 4 doubtful status"},
		{"dead", "@,quality=0 a=0 1", 400, "a 0 doubtful status"},
		{"dead", "@,quality=192 a=80 2", 204, "a 80 192; a 0 doubtful status"},
		{"ua", "@,quality=0 a=0,b=2 1", 204, "a 0 0; b 2 0"},
		{"ua", "@,quality=0 c=0 2", 204, "a 0 0; b 2 0; c 0 0"},
		{"panel", "@,quality=1 a=180 1", 400, "a 180 doubtful status"},
		{"panel", "@,quality=0 a=0 2", 400, "a 180 doubtful status; a 0 doubtful status"},
	}...)
}

func TestAClusterThatIsNotFinalizedJudgesAZeroByItsOwnSensorAndItsPost(t *testing.T) {
	postSteps(t, nodetest.Start(t, 1, nodetest.Unfinalized), []statusStep{
		{"d", "@,quality=192 a=3 1\n@,quality=0 b=-9 1", 400, "a 3 192; b -9 doubtful status"},
		{"d", "@,quality=0 a=-8 2", 204, "a 3 192; b -9 doubtful status; a -8 bad"},
		{"unknown", "@,quality=Gültig a=1 1", 204, "a 1 Gültig"},
	}...)
}

func TestAValueIsNotSavedBesideAnotherLinesStatus(t *testing.T) {
	const refused = "n -1 bad; n 7 conflict"
	for _, options := range []string{"RESET (late_readings)", "SET (late_readings = 'store')", "SET (reorder_window = '5ms')"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.Start(t, 1)
			queryText(t, cluster.Connect(0), "ALTER TABLE readings "+options)
			postSteps(t, cluster, []statusStep{
				{"bare", "@,quality=Bad n=-1 1", 204, "n -1 bad"},
				{"bare", "@ n=7,m=1 1\n@ n=8 2", 400, "m 1; n 8; " + refused},
				{"good", "@,quality=Bad n=-1 1", 204, "n -1 bad"},
				{"good", "@,quality=Good n=7 1", 400, refused},
				{"mixed", "@,quality=Bad n=-1 1", 204, "n -1 bad"},
				{"mixed", "@ n=7 1\n@,quality=Good m=1 1", 400, "m 1 Good; " + refused},
				{"together", "@,quality=Bad n=-1 1\n@ n=7 1", 400, refused},
				{"two", "@,quality=Bad n=-1 1\n@,quality=Good n=7 1", 400, refused},
				{"three", "@,quality=Bad n=-1 1\n@ n=7 1\n@,quality=Good n=8 1", 400, refused + "; n 8 conflict"},
				{"twins", "@,quality=Bad n=-1 1", 204, "n -1 bad"},
				{"twins", "@ n=7 1\n@,quality=Good n=8 1", 400, refused + "; n 8 conflict"},
				{"field", `@,sensor=n value=-1,quality="Bad" 1`, 204, "n -1 bad"},
				{"field", `@,sensor=n value=7,quality="Good" 1`, 400, refused},
				{"before", "@,quality=Bad n=-1 5", 204, "n -1 bad"},
				{"before", "@ n=7 1", 204, "n 7; n -1 bad"},
			}...)
		})
	}
}

func TestAPostedValueWithAStatusThatNoRuleKnowsIsSetAside(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	postSteps(t, cluster, []statusStep{
		{"tag", "@,quality=Good n=80 1\n@,quality=Ungültig n=7 2", 400, "n 80 Good; n 7 doubtful status"},
		{"field", `@,sensor=n value=7,quality="Substituted" 1`, 400, "n 7 doubtful status"},
		{"both", "@,quality=Bad,Quality=X n=7 1", 400, "n 7 bad"},
		{"blank", `@,sensor=n value=7,quality="" 1`, 204, "n 7 "},
		{"telegraf", `@,sensor=n value=7,quality="The operation succeeded. StatusGood (0x0)" 1`, 204, "n 7 The operation succeeded. StatusGood (0x0)"},
		{"mended", "@,quality=Gültig n=7 1", 400, "n 7 doubtful status"},
	}...)
	queryText(t, admin, "ALTER TABLE readings SET (good_statuses = 'gültig, 1', quality_codes = 'da')")
	postSteps(t, cluster, []statusStep{
		{"mended", "@,quality=Gültig n=7 1", 204, "n 7 Gültig; n 7 doubtful status"},
		{"listed", "@,quality=1 n=1 1\n@,quality=0 n=2 2\n@,quality=192 n=3 3\n@,quality=Ungültig n=4 4", 400, "n 1 1; n 3 192; n 2 bad; n 4 doubtful status"},
	}...)
	queryText(t, admin, "ALTER TABLE readings SET (good_statuses = '192, Gültig')")
	queryText(t, admin, "ALTER TABLE readings RESET (quality_codes)")
	postSteps(t, cluster, statusStep{"classic", "@,quality=192 n=1 1\n@,quality=0 n=2 2", 204, "n 1 192; n 2 bad"})
	queryText(t, admin, "ALTER TABLE readings SET (good_statuses = 'Gültig, 1')")
	postSteps(t, cluster, statusStep{"panel", "@,quality=1 n=1 1\n@,quality=0 n=2 2", 400, "n 1 1; n 2 doubtful status"})
	queryText(t, admin, "ALTER TABLE readings SET (good_statuses = '0, 1')")
	postSteps(t, cluster, statusStep{"either", "@,quality=1 n=1 1\n@,quality=0 n=2 2", 204, "n 1 1; n 2 0"})
	queryText(t, admin, "ALTER TABLE readings SET (good_statuses = '*', quality_codes = 'da')")
	postSteps(t, cluster, statusStep{"grades", "@,quality=B n=1 1\n@,quality=Bad n=2 2", 204, "n 1 B; n 2 bad"})
}

func TestFinalizingStopsNoSenderWhoseStatusNoRuleKnows(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 1, nodetest.Unfinalized)
	postSteps(t, cluster, statusStep{"d", "@,quality=A n=1 1", 204, "n 1 A"})
	cluster.Finalize(0)
	postSteps(t, cluster, statusStep{"d", "@,quality=B n=2 2\n@,quality=Bad n=3 3", 204, "n 1 A; n 2 B; n 3 bad"})
	queryText(t, cluster.Connect(0), "ALTER TABLE readings RESET (good_statuses)")
	// Finalizing again changes nothing.
	cluster.Finalize(0)
	postSteps(t, cluster, statusStep{"strict", "@,quality=A n=1 1", 400, "n 1 doubtful status"})
}

func TestAValueThatIsOlderThanABadLineIsNotSavedWithoutItsStatus(t *testing.T) {
	for options, want := range map[string]string{
		"RESET (late_readings)":         "m 1 Good; n 8 Good; n 7 late; n -1 bad",
		"SET (reorder_window = '5ms')":  "m 1 Good; n 8 Good; n 7 late; n -1 bad",
		"SET (late_readings = 'store')": "m 1 Good; n 7 Uncertain; n 8 Good; n -1 bad",
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			cluster, status := nodetest.Start(t, 1), map[bool]int{true: 400, false: 204}[strings.Contains(want, "late")]
			queryText(t, cluster.Connect(0), "ALTER TABLE readings "+options)
			postSteps(t, cluster, statusStep{"d", "@,quality=Bad n=-1 5", 204, "n -1 bad"},
				statusStep{"d", "@,quality=Uncertain n=7 1\n@,quality=Good m=1 1\n@,quality=Good n=8 6", status, want})
		})
	}
}

// Whichever of two posts comes first, the other finds it, though it may have looked before that was saved.
func TestPostsThatOverlapPartNoValueFromItsStatus(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 1)
	const devices = 60
	var posting sync.WaitGroup
	for device := range devices {
		other := []string{" n=7 2", ",quality=Good n=8 1", ",quality=Good n=8 2"}[device%3]
		for _, rest := range []string{",quality=Bad n=-1 2", other} {
			posting.Go(func() {
				send(t, "POST", cluster.HTTPURL(0)+"/write?precision=s", fmt.Sprint(tags, device, rest), "Authorization", "Token "+cluster.Keys.Admin.Token)
			})
		}
	}
	posting.Wait()
	const parted = `SELECT r.device FROM readings r LEFT JOIN text_readings q ON (q.device, q.ts) = (r.device, r.ts)
		WHERE coalesce(q.value, '') <> CASE r.value WHEN 8 THEN 'Good' ELSE '' END`
	if got := queryText(t, cluster.Connect(0), parted); got != "" {
		t.Errorf("the values of %s have another status than their own", got)
	}
}

func TestAStatusThatOutlivesItsValueMarksNoOther(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	postSteps(t, cluster, statusStep{"d", "@,quality=Uncertain a=1,b=1,c=1,e=1 1", 204, "a 1 Uncertain; b 1 Uncertain; c 1 Uncertain; e 1 Uncertain"})
	queryText(t, admin, "TRUNCATE readings")
	queryText(t, admin, "DELETE FROM text_readings WHERE sensor = 'e.quality'")
	postSteps(t, cluster, statusStep{"d", "@,quality=Good a=2 1\n@ b=2,e=2 1\n@,quality=Uncertain c=2 1", 400, "c 2 Uncertain; e 2; a 2 conflict; b 2 conflict"})
}

func TestALongPostSavesNoValueBesideAnotherLinesStatus(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	postSteps(t, cluster, statusStep{"d", "@,quality=Bad n=-1 50000", 204, "n -1 bad"})
	var body strings.Builder
	for second := range 120_000 {
		fmt.Fprintf(&body, "%s n=7 %d\n", tags, second+1)
	}
	got := send(t, "POST", cluster.HTTPURL(0)+"/write?precision=s", body.String(), "Authorization", "Token "+cluster.Keys.Admin.Token)
	if !strings.Contains(got.body, "119999 readings saved, 1 kept") || !strings.Contains(got.body, "line 50000: conflict") {
		t.Errorf("got %d %s", got.status, got.body)
	}
}

func TestAHeldValueIsNotSavedWithoutItsTruncatedStatus(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 1)
	postSteps(t, cluster, statusStep{"d", "@,quality=Good a=1 2", 204, "a 1 Good"})
	queryText(t, cluster.Connect(0), "TRUNCATE text_readings")
	const held = "readings,plant=p,line=l,device=e,quality=Uncertain a=7 1"
	got := send(t, "POST", cluster.HTTPURL(0)+"/write?precision=s", held, "Authorization", "Token "+cluster.Keys.Admin.Token, "X-Shoal-Held-Since", "1")
	if !strings.Contains(got.body, "truncated") {
		t.Errorf("got %d %s", got.status, got.body)
	}
	postSteps(t, cluster, statusStep{"e", "@ b=1 1", 204, "b 1; a 7 late"})
}

func TestLatePostsThatOverlapPartNoValueFromItsStatus(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 1)
	queryText(t, cluster.Connect(0), "ALTER TABLE readings SET (late_readings = 'store')")
	post := func(device int, rest string) {
		cluster.Eventually(func(context.Context) error {
			if got := send(t, "POST", cluster.HTTPURL(0)+"/write?precision=s", fmt.Sprint(tags, device, rest), "Authorization", "Token "+cluster.Keys.Admin.Token); got.status >= 500 {
				return errors.New(got.body)
			}
			return nil
		})
	}
	const devices = 60
	var posting sync.WaitGroup
	for device := range devices {
		// The value is late, or the status is, or both are.
		post(device, []string{" n=7 9", ",quality=Bad n=-1 9", ",quality=Good n=8 9"}[device%3])
		for _, rest := range []string{",quality=Bad n=-1 2", " n=7 2"} {
			posting.Go(func() { post(device, rest) })
		}
	}
	posting.Wait()
	const outcomes = `SELECT concat(count(*), ' ', count(DISTINCT device)) FROM
		(SELECT device, ts FROM readings UNION ALL SELECT device, ts FROM text_readings) t WHERE ts = to_timestamp(2)`
	if got := queryText(t, cluster.Connect(0), outcomes); got != fmt.Sprint(devices, " ", devices) {
		t.Errorf("each device must have the value or the status, and the counts of those and of their devices are %s", got)
	}
}
