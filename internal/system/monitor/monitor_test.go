package monitor

import (
	"bytes"
	"log/slog"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/values/sqlstate"
)

func TestWindowRanksShapesAndLimitsTheSlowLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		m := New(slog.New(slog.NewTextHandler(&log, nil)))
		for range 970 {
			m.Observe(Statement{Shape: "SELECT ?", Duration: time.Millisecond})
		}
		for range 30 {
			m.Observe(Statement{Shape: "SELECT slow(?)", Duration: time.Second, Err: sqlstate.Errorf(sqlstate.Unavailable, "down")})
		}
		for range 1000 {
			m.Observe(Statement{Shape: "DELETE", Duration: 10 * time.Millisecond, Writes: true})
		}
		time.Sleep(Window)

		recent := m.Recent()
		if recent.StatementsPerSecond != 1000 || recent.P50 != time.Millisecond || recent.P99 != time.Second {
			t.Errorf("got %+v", recent)
		}
		if want := (Shape{"SELECT slow(?)", 30, 30 * time.Second}); recent.Shapes[0] != want {
			t.Errorf("the costliest shape is %+v", recent.Shapes[0])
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
