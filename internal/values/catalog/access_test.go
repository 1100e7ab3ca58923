package catalog

import (
	"encoding/json"
	"strings"
	"testing"

	"shoal/internal/values/sqlstate"
)

func TestRolesKeepTheirStoredNumbers(t *testing.T) {
	const stored = "[1,2,3,4,5]"
	var got [5]Role
	err := json.Unmarshal([]byte(stored), &got)
	again, _ := json.Marshal(got)
	if err != nil || got != [...]Role{ReadRole, WriteRole, AdminRole, IngestRole, IngestRole | ReadRole} || string(again) != stored {
		t.Errorf("got %v and %s: %v", got, again, err)
	}
}

func TestAnOutageNamesNoRangeToOneWhoIsLimited(t *testing.T) {
	outage := sqlstate.Errorf(sqlstate.Unavailable, "the range from /p1 to /p2/l3 has no majority")
	if got := (Plants{"p1"}).Redact(outage); !sqlstate.Is(got, sqlstate.Unavailable) || strings.Contains(got.Error(), "p2") {
		t.Errorf("got %v", got)
	}
	if got := Plants(nil).Redact(outage); !strings.Contains(got.Error(), "p2") {
		t.Errorf("one who is not limited got %v", got)
	}
}
