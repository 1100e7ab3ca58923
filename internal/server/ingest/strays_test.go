package ingest

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/values/catalog"
)

func TestEachAbsenceOfATableIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a absences
		expect := func(after time.Duration, want bool, tables ...string) {
			t.Helper()
			if time.Sleep(after); a.haveLasted(tables, defaultTableWait) != want {
				t.Errorf("the wait for %q is over: %t", tables, !want)
			}
		}
		expect(0, false, "power")
		expect(29*time.Second, false, "power")
		expect(time.Second, true, "power")
		expect(time.Hour, false, "power", "flow")
		expect(0, true, "power")
		a.update(&catalog.Catalog{Version: 1, Tables: map[string]*catalog.Table{"power": {}}})
		expect(time.Minute, false, "power")
		expect(0, true, "flow")
		expect(25*time.Hour, false, "flow")
		for i := range 2 * mostAbsences {
			expect(0, false, fmt.Sprint("named once ", i))
		}
		if len(a.tables) > mostAbsences {
			t.Errorf("%d tables are remembered", len(a.tables))
		}
		for i := range 2 * mostInVain {
			expect(time.Minute, i >= mostInVain, fmt.Sprint("made up ", i))
			expect(time.Minute, true, fmt.Sprint("made up ", i))
		}
	})
}
