package mix

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/tools/torture/runner"
)

// The track has two devices and three versions, whose counts are 1, 2 and 3. Version 1 was acknowledged.
func tracked(rows string, merged bool, edit func(*track, []*version)) func(*run) {
	return func(r *run) {
		t := &track{run: r, devices: []int{0, 1}, floors: make([]atomic.Int64, 2)}
		var versions []*version
		for i := range 4 {
			versions = append(versions, &version{number: int64(i), points: make([]point, i)})
			if i > 0 {
				versions[i-1].next.Store(versions[i])
			}
		}
		edit(t, versions)
		s := shape{window: slots{0, 9}, merged: merged, rows: func(p []point) [][]string { return [][]string{cells("b", len(p), len(p))} }}
		if why := t.misfit(s, table("", rows), 2, versions[1], t.seen()); why != "" {
			r.violate("correction", "%s", why)
		}
	}
}

func asItIs(*track, []*version) {}

// Version 2 has been acknowledged, with both its marks, and version 3 asked for.
func defined(kind string, marked bool, rows string) func(*run) {
	return func(r *run) { registers("")[kind].judge(&r.history, "", table("", rows), marked, 1, 8, 9) }
}

func paged(order int, spoil func(rows [][]string) [][]string) func(*run) {
	return func(r *run) {
		var rows [][]string
		for id := range pageRows {
			rows = append(rows, cells("p", "l", "d", id+1, 0, "x", 5))
		}
		r.checkPages("", spoil(rows), order)
	}
}

func fed(rows string, least int64) func(*run) {
	return func(r *run) { (&feed{ends: []int64{2, 4}}).check(&r.history, "", table("d ", rows), least) }
}

func timed(begins bool, count string, early time.Duration) func(*run) {
	return func(r *run) {
		sent := time.Now()
		r.checkNow("", begins, cells(count, fmt.Sprintf("%f", float64(sent.Add(-early).UnixMicro())/1e6)), sent, sent)
	}
}

func late(what, outcome string, took time.Duration, starved bool) func(*run) {
	return func(r *run) {
		r.starved = starved
		r.judgeReply(what, nodeAt(""), 0, time.Now().Add(-took), outcome, errors.New(outcome))
	}
}

func beside(device int) func(*run) {
	return func(r *run) {
		probe(3, device, 2000, 2100, "58000")(&r.history)
		r.checkOutage(&fault{outage: &outage{device: 9, from: 1000 * ms, to: 7000 * ms, spared: map[int]bool{0: true, 1: true}}})
	}
}

func duringKill(node int) func(*run) {
	return func(r *run) {
		probe(node, 0, 2, 3, "58000")(&r.history)
		r.checkGentle(&fault{start: ms, end: 9 * ms, minor: true, victims: []int{1}})
	}
}

// Version 1 is on its way, and an earlier answer has had it on one device.
func afterShown(device, rows string) func(*run) {
	return func(r *run) {
		e, answer := &epoch{shown: map[string]int64{device: 1}}, [][]string{strings.Split(rows, ",")}
		registers("")["truncate"].judge(&r.history, "", answer, false, 1, max(2, e.note(answer, e.shownSoFar())), 3)
	}
}

func starvedOutage(replied instant, err string) func(*run) {
	return func(r *run) {
		r.starved = true
		lost(&r.history)
		probe(3, 0, 1600, replied, err)(&r.history)
		r.check()
	}
}

func TestRetryAfter(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer server.Close()
	r := &run{cluster: &cluster{Cluster: &runner.Cluster{}}, http: &http.Transport{}}
	if _, _, _ = r.send(t.Context(), "post", nodeAt(server.URL), ""); len(r.Violations()) != 1 || r.Violations()[0].Kind != "undocumented" {
		t.Errorf("a 503 without Retry-After gave %v", r.Violations())
	}
}

// No other kind may be added here: -starved must hide no wrong answer, loss or crash.
func TestStarvedExcusesOnlyTime(t *testing.T) {
	if want := strings.Fields("slow slow-backlog slow-script hang unavailable bystander bystander-join"); !slices.Equal(untimely, want) {
		t.Errorf("-starved excuses %v", untimely)
	}
}

func TestLaterLoads(t *testing.T) {
	logged := func(text string) func(*run) {
		return func(r *run) {
			r.cluster = connect(&runner.Cluster{Dir: t.TempDir(), Nodes: []*runner.Node{{ID: 1}}})
			log := r.Log(r.Nodes[0].Node)
			if err := errors.Join(os.Mkdir(filepath.Dir(log), 0o700), os.WriteFile(log, []byte(text), 0o600)); err != nil {
				t.Fatal(err)
			}
			r.checkLogs()
		}
	}
	for _, c := range []struct {
		name, want string
		judge      func(*run)
	}{
		{"one version", "", tracked("d000 b 1 1, d001 b 1 1", false, asItIs)},
		{"a request under way", "", tracked("d000 b 2 2, d001 b 3 3", false, asItIs)},
		{"two requests apart", "correction", tracked("d000 b 1 1, d001 b 3 3", false, asItIs)},
		{"no version", "correction", tracked("d000 b 1 1, d001 b 4 4", false, asItIs)},
		{"device missing", "correction", tracked("d000 b 1 1", false, asItIs)},
		{"device too many", "correction", tracked("d000 b 1 1, d001 b 1 1, d002 b 1 1", false, asItIs)},
		{"older than an answer", "correction", tracked("d000 b 1 1, d001 b 1 1", false, func(t *track, _ []*version) { t.floors[1].Store(2) })},
		{"refused and seen", "correction", tracked("d000 b 2 2, d001 b 1 1", false, func(_ *track, v []*version) { v[2].void = true })},
		{"merged", "", tracked("b 3 3", true, asItIs)},
		{"merged, and stale", "correction", tracked("b 1 1", true, asItIs)},

		{"retention as acknowledged", "", defined("retention", true, "5 d 38")},
		{"retention under way", "", defined("retention", true, "5 d 3")},
		{"old retention", "stale-catalog", defined("retention", false, "d 1")},
		{"new retention, old rows", "torn-catalog", defined("retention", true, "4 d 3")},
		{"no such retention", "catalog", defined("retention", false, "d 7")},
		{"half a transaction's columns", "catalog", defined("columns", false, "p l d 1 2 3 1 2")},
		{"truncated, and still there", "stale-catalog", defined("truncate", false, "d 1")},
		{"another device is ahead", "", afterShown("e", "d,")},
		{"a device goes back", "stale-catalog", afterShown("d", "d,")},

		{"whole pages", "", paged(1, slices.Clip)},
		{"page twice", "partial", paged(0, func(r [][]string) [][]string { return append(r, r[:9]...) })},
		{"row in two places", "partial", paged(0, func(r [][]string) [][]string { r[9][3] = "-1"; return r })},
		{"pages out of order", "rows", paged(-1, slices.Clip)},
		{"half a trade", "torn", paged(1, func(r [][]string) [][]string { r[9][4] = "1"; return r })},
		{"pages at two stamps", "torn", paged(1, func(r [][]string) [][]string { r[9][6] = "6"; return r })},
		{"listing with a gap", "prefix", func(r *run) { r.summarize(&read{}, table("p l d s ", "1 1 0, 3 1 0")) }},
		{"snapshot kept", "", func(r *run) { r.checkHeld("", table("", "a, b"), table("", "a, b")) }},
		{"snapshot shrinks", "snapshot", func(r *run) { r.checkHeld("", table("", "a, b"), table("", "a")) }},

		{"whole batches", "", fed("4 0 3 6, 4 0 3 6", 2)},
		{"one sensor ahead", "torn", fed("4 0 3 6, 2 0 1 1", 2)},
		{"part of a batch", "torn", fed("3 0 2 3, 3 0 2 3", 2)},
		{"batch not seen", "stale", fed("2 0 1 1, 2 0 1 1", 4)},
		{"sensors alike", "", func(r *run) { r.checkSparse("", table("d ", "40 3 3"), 3, 4) }},
		{"a sensor lacks some", "sparse", func(r *run) { r.checkSparse("", table("d ", "40 3 4"), 3, 4) }},

		{"now", "", timed(false, "1", 0)},
		{"now before the arrival", "now", timed(false, "1", 5*ms)},
		{"reading missed after BEGIN", "now-begin", timed(true, "0", 5*ms)},

		{"late backlog", "slow-backlog", late(backlog+"feed", "503", 3*time.Second, false)},
		{"late message", "slow-script", late(script+"message", "58000", 3*time.Second, false)},
		{"late scan", "", late(long+"pages", "58000", 3*time.Second, false)},
		{"late and starved", "", late("query", "58000", 3*time.Second, true)},
		{"never answered, though starved", "silent", late(long+"pages", "timeout", hangTime, true)},
		{"starved, and refuses late", "", starvedOutage(5000, "58000")},
		{"starved, and silent for 5 s", "", starvedOutage(6600, "timeout")},
		{"starved, and answers late", "answered", starvedOutage(5000, "")},
		{"starved, and hangs up", "unclear", starvedOutage(1700, "other")},
		{"starved, and hangs up late", "unclear", starvedOutage(5000, "other")},
		{"healthy range refuses", "bystander", beside(0)},
		{"other lost range refuses", "", beside(4)},
		{"killed node refuses", "", duringKill(1)},
		{"its peer refuses", "unavailable", duringKill(2)},
		{"quiet log", "", logged("level=INFO msg=\"no panic: all is well\"\n")},
		{"panic of a connection", "crash", logged("level=ERROR msg=\"a statement crashed\" panic=x\n")},
		{"panic in a log", "crash", logged("level=INFO\npanic: runtime error\n")},
	} {
		r := &run{}
		c.judge(r)
		var got []string
		for _, v := range r.Violations() {
			got = append(got, v.Kind)
		}
		if !slices.Equal(got, strings.Fields(c.want)) {
			t.Errorf("%s: want %q, got %v", c.name, c.want, r.Violations())
		}
	}
}

func TestOnlyQueriesWithKeysInALostRangeAreExcused(t *testing.T) {
	shards := []runner.Range{{ID: 1, Start: "(meta)"}, {ID: 2, Start: "/"}, {ID: 3, Start: "/p0/l1"}, {ID: 4, Start: "/p0/l1/d008"}, {ID: 5, Start: "/p1/l0/d032"}}
	for lost, want := range map[int][][2]int{
		1: nil,
		3: {{0, 32}, {8, 16}}, // It holds no device.
		4: {{0, 32}, {8, 16}, {16, 24}, {24, 32}, {32, 40}, {32, 64}},
	} {
		var got [][2]int
		for scope, crossed := range fleet("").crossed(shards, func(s runner.Range) bool { return s.ID != lost }) {
			if crossed {
				got = append(got, scope)
			}
		}
		slices.SortFunc(got, func(a, b [2]int) int { return slices.Compare(a[:], b[:]) })
		if !slices.Equal(got, want) {
			t.Errorf("range %d is lost: want %v, got %v", lost, want, got)
		}
	}
}

func TestARangeThatMovesOntoTheVictimsLaterExcusesNothing(t *testing.T) {
	layout := func(voter int) []runner.Range {
		return []runner.Range{{ID: 2, Start: "/", Voters: []int{1}}, {ID: 3, Start: "/p0/l1", Voters: []int{voter}}, {ID: 4, Start: "/p0/l1/d008", Voters: []int{1}}}
	}
	keeps, line := func(s runner.Range) bool { return s.Voters[0] == 1 }, [2]int{8, 16}
	if fleet("").crossedThroughout(layout(1), layout(2), keeps)[line] || fleet("").crossedThroughout(nil, layout(2), keeps)[line] {
		t.Error("a line is excused, though its range may have had its majority")
	}
	if !fleet("").crossedThroughout(layout(2), layout(2), keeps)[line] {
		t.Error("a line is not excused, though one of its ranges had no majority")
	}
}

func TestACrossedLineExcusesNoQueryOfOneDevice(t *testing.T) {
	spared := map[int]bool{}
	for d := range perLine {
		spared[d] = true
	}
	for hi, want := range map[int]int{perLine: 0, 1: 1} {
		h := &history{reads: []*read{{kind: "query", node: 3, hi: hi, sent: 2000 * ms, replied: 2100 * ms, err: "58000"}}}
		h.checkOutage(&fault{outage: &outage{device: 9, from: 1000 * ms, to: 7000 * ms, spared: spared, crossed: map[[2]int]bool{{0, perLine}: true}}})
		if len(h.Violations()) != want {
			t.Errorf("devices 0 to %d: want %d violations, got %v", hi-1, want, h.Violations())
		}
	}
}

func TestABackupMayOutlastAnOutageButNotEndWithinIt(t *testing.T) {
	for _, c := range []struct {
		kind    string
		replied instant
		want    string
	}{{"backup", 8000 * ms, ""}, {"backup", 6000 * ms, "answered"}, {"fleet", 8000 * ms, "hang"}} {
		h := &history{reads: []*read{{kind: c.kind, hi: devices, sent: 3000 * ms, replied: c.replied}}}
		h.checkOutage(&fault{outage: &outage{device: 9, from: 1000 * ms, to: 7000 * ms}})
		var got []string
		for _, v := range h.Violations() {
			got = append(got, v.Kind)
		}
		if !slices.Equal(got, strings.Fields(c.want)) {
			t.Errorf("a %s that ends at %v: want %q, got %v", c.kind, c.replied, c.want, got)
		}
	}
}
