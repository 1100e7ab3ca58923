package monitor

import (
	"bytes"
	"log/slog"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/values/sqlstate"
)

func TestWindowCountsAnswersApartFromErrorsAndLimitsTheSlowLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		m := New(slog.New(slog.NewTextHandler(&log, nil)))
		for range 970 {
			m.Observe(Statement{Source: Source{Shape: "SELECT ?"}, Duration: time.Millisecond})
		}
		for range 30 {
			m.Observe(Statement{Source: Source{Shape: "SELECT slow(?)"}, Duration: time.Second, Err: sqlstate.Errorf(sqlstate.Unavailable, "down")})
		}
		for range 1000 {
			m.Observe(Statement{Source: Source{Shape: "DELETE"}, Duration: 10 * time.Millisecond, Writes: true})
		}
		for range 5000 {
			m.Observe(Statement{Source: Source{Shape: "the page's"}, Duration: 300 * time.Millisecond, Console: true})
		}
		time.Sleep(Window)

		recent := m.Recent()
		if recent.StatementsPerSecond != 985 || recent.ErrorsPerSecond != 15 || recent.Outage != "down" || recent.P50 != time.Millisecond || recent.P99 != time.Second {
			t.Errorf("got %+v", recent)
		}
		if logged := strings.Count(log.String(), "slow statement"); logged != maxSlowLogs {
			t.Errorf("%d slow statements were logged", logged)
		}
		scrape := httptest.NewRecorder()
		m.Metrics().ServeHTTP(scrape, httptest.NewRequest("GET", "/metrics", nil))
		if want := `shoal_statement_errors_total{sqlstate="58000"} 30`; !strings.Contains(scrape.Body.String(), want) {
			t.Errorf("the metrics lack %s", want)
		}
	})
}

func TestAFloodOfSlowStatementsIsBoundedAndHidesNoOtherShape(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := New(slog.New(slog.DiscardHandler))
		for range 2000 {
			for i := range 50 {
				m.Observe(Statement{Source: Source{Shape: "report"}, Duration: time.Duration(100+i) * time.Millisecond})
			}
			m.Observe(Statement{Source: Source{Shape: "panel"}, Duration: slowQuery})
			m.Observe(Statement{Source: Source{Shape: "quick"}, Duration: slowQuery - 1})
			time.Sleep(time.Second)
		}
		if kept := len(m.Slow(1 << 20)); kept > maxSlow+perSecond {
			t.Errorf("%d are kept", kept)
		}
		var sum time.Duration
		for _, slow := range m.Slow(perShape + 1) {
			if sum += slow.Elapsed; slow.Peers != 51 || slow.Age != time.Second {
				t.Errorf("got %+v", slow)
			}
		}
		if want := (149+148+147)*time.Millisecond + slowQuery; sum != want {
			t.Errorf("those of the last second took %v, and not %v", sum, want)
		}
	})
}

func TestShapesThatNeverRepeatLeaveTheCostlyOnesCounted(t *testing.T) {
	m := New(slog.New(slog.DiscardHandler))
	for i := range 3 * maxTotals {
		m.Observe(Statement{Source: Source{Shape: "usual"}, Duration: time.Millisecond})
		m.Observe(Statement{Source: Source{Shape: strconv.Itoa(i)}, Duration: time.Millisecond})
	}
	if totals := m.Totals(1 << 20); len(totals) > maxTotals || totals[0].Calls != 3*maxTotals {
		t.Errorf("%d shapes are counted, first %+v", len(totals), totals[0])
	}
}

func TestTheCountsThatAlertsWatchStartAtZero(t *testing.T) {
	reply := httptest.NewRecorder()
	New(slog.New(slog.DiscardHandler)).Metrics().ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), "GET", "/metrics", nil))
	for _, label := range []string{`status="413"`, `status="415"`, `sqlstate="58000"`} {
		if !strings.Contains(reply.Body.String(), "{"+label+"} 0\n") {
			t.Errorf("no count with %s is 0", label)
		}
	}
}
