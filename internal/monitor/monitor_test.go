package monitor

import (
	"bytes"
	"log/slog"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/sqlstate"
)

func TestWindowRanksShapesAndLimitsTheSlowLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		m := New(slog.New(slog.NewTextHandler(&log, nil)))
		for range 970 {
			m.ObserveStatement("SELECT ?", "ops", time.Millisecond, nil)
		}
		for range 30 {
			m.ObserveStatement("SELECT slow(?)", "ops", time.Second, sqlstate.Errorf(sqlstate.Unavailable, "down"))
		}
		time.Sleep(Window)

		recent := m.Recent()
		if recent.StatementsPerSecond != 500 || recent.P50 != time.Millisecond || recent.P99 != time.Second {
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
