package txn_test

import (
	"fmt"
	"testing"

	"shoal/internal/values/sqlstate"
)

func TestRowsOfACommitThatStallsPastItsSendersDeadlineAreNotSaved(t *testing.T) {
	for name, plant := range map[string]string{"one range": "p", "two ranges": "q"} {
		t.Run(name, func(t *testing.T) {
			c := openAccounts(t, "p")
			var deadline int64
			if err := c.Connect(0).QueryRow(t.Context(), "SELECT shoal.stamp() + 1500").Scan(&deadline); err != nil {
				t.Fatal(err)
			}
			text := fmt.Sprintf("SELECT shoal.set_deadline(%d); INSERT INTO a VALUES ('p', 'l', 'x', 1), ('%s', 'l', 'y', 1)", deadline, plant)
			err := overtaken(t, c, text, func() { c.Await(0, "t", fmt.Sprint("SELECT shoal.stamp() > ", deadline)) })
			if !sqlstate.Is(err, sqlstate.Overloaded) {
				t.Errorf("got %v", err)
			}
			c.Await(0, "1", "SELECT count(*) FROM a")
		})
	}
}
