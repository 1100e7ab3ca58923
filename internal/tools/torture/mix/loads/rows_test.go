package loads

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/tools/torture/mix/fleet"
	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/mixtest"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
)

func balances(changed string, least int64) func(*traffic.Run) {
	return func(r *traffic.Run) {
		rows := mixtest.Table("", changed)
		for len(rows) < accounts {
			rows = append(rows, []string{"100", "0", "0", "0", rows[0][4]})
		}
		checkBalances(&r.History, "", rows, least)
	}
}

func stored(known record.Outcome, there bool) func(*traffic.Run) {
	return func(r *traffic.Run) {
		var l ledger
		l.outcomes.Store(int64(1), known)
		l.check(&r.History, "", map[int64]bool{1: there})
	}
}

func increments(floor int64, returned ...string) func(*traffic.Run) {
	return func(r *traffic.Run) {
		var c counter
		c.possible.Store(3)
		for _, rows := range returned {
			c.check(&r.History, mixtest.Table("", rows), floor)
		}
	}
}

// The window is readings 2 to 400 of a device that has 150 acknowledged and 300 sent.
func window(rows string) func(*traffic.Run) {
	return func(r *traffic.Run) {
		a := &archive{Run: r}
		a.sent[0].Store(300)
		a.checkWindow("", mixtest.Table("d000 ", rows), 1, 2, 400, [archivists]int64{150})
	}
}

// The query ran from 2 s to 2.1 s, so one of readings 200 to 210 should be the first.
func expired(first, others string) func(*traffic.Run) {
	return func(r *traffic.Run) {
		checkExpiry(&r.History, "", mixtest.Table("d ", first+strings.Repeat(","+others, fleet.Devices/expiryEvery-1)), 2000*mixtest.Tick, 2100*mixtest.Tick)
	}
}

func rejects(rows string) func(*traffic.Run) {
	return func(r *traffic.Run) { checkRejects(&r.History, "", mixtest.Table("", rows), 2) }
}

// The table's CREATE took from 10 to 20, and it was read at 30.
func inserted(i insert, rows ...[]string) func(*traffic.Run) {
	return func(r *traffic.Run) {
		s := &schemaRace{Run: r}
		s.inserts.Store(int64(1), i)
		s.judge(life{begun: 10, made: 20, ask: 30}, rows, "7")
	}
}

func reply(outcome string, took time.Duration, pauses int64) func(*traffic.Run) {
	return func(r *traffic.Run) {
		n := mixtest.NodeAt("")
		for range pauses {
			n.Paused.Toggle()
		}
		r.JudgeReply("query", n, 0, time.Now().Add(-took), outcome, errors.New(outcome))
	}
}

// Two updates were acknowledged, and three sent.
func bulkCursor(n string, spoil func([][]string) [][]string) func(*traffic.Run) {
	return func(r *traffic.Run) {
		var rows [][]string
		for i := range bulkRows {
			rows = append(rows, []string{n, fmt.Sprint("d", i/bulkEach), fmt.Sprint(i % bulkEach)})
		}
		checkBulk(&r.History, "", spoil(rows), 2, 3)
	}
}

func births(rows string, least int64) func(*traffic.Run) {
	return func(r *traffic.Run) { checkBirths(&r.History, "", mixtest.Table("", rows), [midwives]int64{least}) }
}

func planned(err string) func(*traffic.Run) {
	return func(r *traffic.Run) {
		mixtest.Probe(1, 0, 2, 3, err)(&r.History)
		r.CheckGentle(&history.Fault{Start: mixtest.Tick, End: 9 * mixtest.Tick})
	}
}

func TestWork(t *testing.T) {
	for _, c := range []struct {
		name, want string
		judge      func(*traffic.Run)
	}{
		{"one transfer", "", balances("90 -10 1 1 1, 110 10 1 1 1", 1)},
		{"half a transfer", "bank", balances("90 -10 1 0 0", 0)},
		{"lost update", "bank", balances("100 -10 1 0 0, 110 10 1 0 0", 0)},
		{"overdraft", "bank", balances("-10 -110 1 0 0, 210 110 1 0 0", 0)},
		{"no receipt", "bank", balances("90 -10 1 1 0, 110 10 1 1 0", 0)},
		{"transfer not seen", "stale", balances("90 -10 1 0 0, 110 10 1 0 0", 2)},
		{"unknown may be there", "", stored(record.Unknown, true)},
		{"unknown may be missing", "", stored(record.Unknown, false)},
		{"acknowledged and missing", "lost", stored(record.Done, false)},
		{"refused and there", "ghost", stored(record.Refused, true)},

		{"increments", "", increments(1, "3, 3", "2, 2")},
		{"same value twice", "counter", increments(0, "2, 2", "2, 2")},
		{"rows apart", "counter", increments(0, "2, 3")},
		{"goes back", "counter", increments(2, "2, 2")},
		{"applied twice", "counter", increments(0, "4, 4")},

		{"whole cursor", "", bulkCursor("3", slices.Clip)},
		{"old cursor", "counter", bulkCursor("1", slices.Clip)},
		{"short cursor", "partial", bulkCursor("2", func(r [][]string) [][]string { return r[1:] })},
		{"row twice", "torn", bulkCursor("2", func(r [][]string) [][]string { r[9] = r[8]; return r })},
		{"half an update", "torn", bulkCursor("2", func(r [][]string) [][]string { r[9][0] = "3"; return r })},

		{"acknowledged history", "", window("148 2 149 11174")},
		{"history in flight", "", window("298 2 299 44849")},
		{"hole in history", "history", window("147 2 149 11170")},
		{"history starts late", "history", window("147 3 149 11172")},
		{"part of a batch", "history", window("149 2 150 11324")},
		{"history never sent", "history", window("398 2 399 79799")},

		{"new devices", "", births("0 3 0 2 3", 3)},
		{"new device skipped", "prefix", births("0 2 0 2 2", 3)},
		{"new device not seen", "stale", births("0 2 0 1 1", 3)},

		{"one cutoff", "", expired("3 200 202 603", "3 200 202 603")},
		{"two cutoffs", "expiry", expired("2 201 202 403", "3 200 202 603")},
		{"expired early", "expiry", expired("1 300 300 300", "1 300 300 300")},
		{"expired late", "expiry", expired("1 50 50 50", "1 50 50 50")},

		{"kept apart", "", rejects("good 6 6, late 4 -6, conflict 4 -6, future 4 -6")},
		{"kept twice", "rejects", rejects("good 6 6, late 5 -7, conflict 4 -6, future 4 -6")},
		{"not kept", "rejects", rejects("good 6 6, late 4 -6, conflict 4 -6")},

		{"insert seen", "", inserted(insert{sent: 21, replied: 22, outcome: record.Done}, []string{"1", "7"})},
		{"insert races CREATE", "", inserted(insert{sent: 15, replied: 22, outcome: record.Refused, noTable: true})},
		{"insert lost", "ddl", inserted(insert{sent: 21, replied: 22, outcome: record.Done})},
		{"new table unknown", "ddl", inserted(insert{sent: 21, replied: 22, outcome: record.Refused, noTable: true})},
		{"no default", "ddl", inserted(insert{sent: 21, replied: 22, outcome: record.Done}, []string{"1", ""})},
		{"row of a dropped table", "ghost", inserted(insert{sent: 1, replied: 2, outcome: record.Done}, []string{"1", "7"})},

		{"prompt refusal", "", reply("58000", 2*time.Second, 0)},
		{"late refusal", "slow", reply("503", 3*time.Second, 0)},
		{"silence", "slow", reply("timeout", traffic.SQLTimeout, 0)},
		{"silence while paused", "", reply("timeout", traffic.SQLTimeout, 2)},
		{"internal error", "undocumented", reply("XX000", 0, 0)},
		{"restart closes a connection", "", planned("57P01")},
		{"restart costs a majority", "unavailable", planned("58000")},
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
