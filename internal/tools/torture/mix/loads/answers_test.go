package loads

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
	"shoal/internal/tools/torture/mix/traffic"
)

// The track has two devices and three versions, whose counts are 1, 2 and 3. Version 1 was acknowledged.
func tracked(rows string, merged bool, edit func(*track, []*version)) func(*traffic.Run) {
	return func(r *traffic.Run) {
		t := &track{Run: r, devices: []int{0, 1}, floors: make([]atomic.Int64, 2)}
		var versions []*version
		for i := range 4 {
			versions = append(versions, &version{number: int64(i), points: make([]point, i)})
			if i > 0 {
				versions[i-1].next.Store(versions[i])
			}
		}
		edit(t, versions)
		s := shape{window: slots{0, 9}, merged: merged, rows: func(p []point) [][]string { return [][]string{fleet.Cells("b", len(p), len(p))} }}
		if why := t.misfit(s, mixtest.Table("", rows), 2, versions[1], t.seen()); why != "" {
			r.Violate("correction", "%s", why)
		}
	}
}

func asItIs(*track, []*version) {}

// Version 2 has been acknowledged, with both its marks, and version 3 asked for.
func defined(kind string, marked bool, rows string) func(*traffic.Run) {
	return func(r *traffic.Run) {
		registers("")[kind].judge(&r.History, "", mixtest.Table("", rows), marked, 1, 8, 9)
	}
}

func paged(order int, spoil func(rows [][]string) [][]string) func(*traffic.Run) {
	return func(r *traffic.Run) {
		var rows [][]string
		for id := range pageRows {
			rows = append(rows, fleet.Cells("p", "l", "d", id+1, 0, "x", 5))
		}
		checkPages(&r.History, "", spoil(rows), order)
	}
}

func fed(rows string, least int64) func(*traffic.Run) {
	return func(r *traffic.Run) {
		(&feed{ends: []int64{2, 4}}).check(&r.History, "", mixtest.Table("d ", rows), least)
	}
}

func timed(begins bool, count string, early time.Duration) func(*traffic.Run) {
	return func(r *traffic.Run) {
		sent := time.Now()
		checkNow(&r.History, "", begins, fleet.Cells(count, fmt.Sprintf("%f", float64(sent.Add(-early).UnixMicro())/1e6)), sent, sent)
	}
}

func late(what, outcome string, took time.Duration, starved bool) func(*traffic.Run) {
	return func(r *traffic.Run) {
		r.Starved = starved
		r.JudgeReply(what, mixtest.NodeAt(""), 0, time.Now().Add(-took), outcome, errors.New(outcome))
	}
}

func beside(device int) func(*traffic.Run) {
	return func(r *traffic.Run) {
		mixtest.Probe(3, device, 2000, 2100, "58000")(&r.History)
		r.CheckOutage(&history.Fault{Outage: &history.Outage{Device: 9, From: 1000 * mixtest.Tick, To: 7000 * mixtest.Tick, Spared: map[int]bool{0: true, 1: true}}})
	}
}

func duringKill(node int) func(*traffic.Run) {
	return func(r *traffic.Run) {
		mixtest.Probe(node, 0, 2, 3, "58000")(&r.History)
		r.CheckGentle(&history.Fault{Start: mixtest.Tick, End: 9 * mixtest.Tick, Minor: true, Victims: []int{1}})
	}
}

// Version 1 is on its way, and an earlier answer has had it on one device.
func afterShown(device, rows string) func(*traffic.Run) {
	return func(r *traffic.Run) {
		e, answer := &epoch{shown: map[string]int64{device: 1}}, [][]string{strings.Split(rows, ",")}
		registers("")["truncate"].judge(&r.History, "", answer, false, 1, max(2, e.note(answer, e.shownSoFar())), 3)
	}
}

func starvedOutage(replied history.Instant, err string) func(*traffic.Run) {
	return func(r *traffic.Run) {
		r.Starved = true
		mixtest.Lost(&r.History)
		mixtest.Probe(3, 0, 1600, replied, err)(&r.History)
		r.Check()
	}
}

func TestLaterLoads(t *testing.T) {
	for _, c := range []struct {
		name, want string
		judge      func(*traffic.Run)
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
		{"listing with a gap", "prefix", func(r *traffic.Run) { r.Summarize(&history.Read{}, mixtest.Table("p l d s ", "1 1 0, 3 1 0")) }},
		{"snapshot kept", "", func(r *traffic.Run) { checkHeld(&r.History, "", mixtest.Table("", "a, b"), mixtest.Table("", "a, b")) }},
		{"snapshot shrinks", "snapshot", func(r *traffic.Run) { checkHeld(&r.History, "", mixtest.Table("", "a, b"), mixtest.Table("", "a")) }},

		{"whole batches", "", fed("4 0 3 6, 4 0 3 6", 2)},
		{"one sensor ahead", "torn", fed("4 0 3 6, 2 0 1 1", 2)},
		{"part of a batch", "torn", fed("3 0 2 3, 3 0 2 3", 2)},
		{"batch not seen", "stale", fed("2 0 1 1, 2 0 1 1", 4)},
		{"sensors alike", "", func(r *traffic.Run) { checkSparse(&r.History, "", mixtest.Table("d ", "40 3 3"), 3, 4) }},
		{"a sensor lacks some", "sparse", func(r *traffic.Run) { checkSparse(&r.History, "", mixtest.Table("d ", "40 3 4"), 3, 4) }},

		{"now", "", timed(false, "1", 0)},
		{"now before the arrival", "now", timed(false, "1", 5*mixtest.Tick)},
		{"reading missed after BEGIN", "now-begin", timed(true, "0", 5*mixtest.Tick)},

		{"late backlog", "slow-backlog", late(history.Backlog+"feed", "503", 3*time.Second, false)},
		{"late message", "slow-script", late(history.Script+"message", "58000", 3*time.Second, false)},
		{"late scan", "", late(history.Long+"pages", "58000", 3*time.Second, false)},
		{"late and starved", "", late("query", "58000", 3*time.Second, true)},
		{"never answered, though starved", "silent", late(history.Long+"pages", "timeout", traffic.HangTime, true)},
		{"starved, and refuses late", "", starvedOutage(5000, "58000")},
		{"starved, and silent for 5 s", "", starvedOutage(6600, "timeout")},
		{"starved, and answers late", "answered", starvedOutage(5000, "")},
		{"starved, and hangs up", "unclear", starvedOutage(1700, "other")},
		{"starved, and hangs up late", "unclear", starvedOutage(5000, "other")},
		{"healthy range refuses", "bystander", beside(0)},
		{"other lost range refuses", "", beside(4)},
		{"killed node refuses", "", duringKill(1)},
		{"its peer refuses", "unavailable", duringKill(2)},
	} {
		r := &traffic.Run{}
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
