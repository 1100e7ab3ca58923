package txn_test

import (
	"fmt"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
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

// stallingSender is there at its node's last look, after which that stands still for a while. By then it has left.
type stallingSender struct {
	looksLeft int
	stall     func()
}

func (s *stallingSender) Gone() bool {
	if s.looksLeft--; s.looksLeft == 0 {
		s.stall()
	}
	return s.looksLeft < 0
}

func TestRowsOfACommitThatStallsAfterItsLastLookAtItsSenderAreNotSaved(t *testing.T) {
	t.Parallel()
	for name, each := range map[string]struct {
		plants []string
		step   func() error
		looks  int
	}{
		"one command": {[]string{"p"}, nil, 1},
		"one range":   {[]string{"p"}, func() error { return nil }, 2},
		"two ranges":  {[]string{"p", "q"}, nil, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := openAccounts(t, "p")
			n := c.Node(0)
			var rows []backend.Mutation
			for _, plant := range each.plants {
				rows = append(rows, backend.Mutation{Table: n.Meta().Catalog().Tables["a"].ID, Device: keys.Device(plant, "l", "x"), New: []types.Value{types.NewInt(1)}})
			}
			sender := &stallingSender{each.looks, func() {
				now, err := n.Router().Snapshot(t.Context())
				if err != nil {
					t.Error(err)
				}
				c.Await(0, "t", fmt.Sprint("SELECT shoal.stamp() > ", now.Stamp+2200))
				// Until a range is read, it may stamp a write as of its start.
				c.Await(0, "1", "SELECT count(*) FROM a")
			}}
			// A long request is not ended by its own age.
			ctx := backend.Afresh(t.Context())
			backend.TimesheetOf(ctx).Worked.Store(int64(backend.LongWork))
			if _, err := n.Router().SaveAfter(ctx, rows, backend.Prelude{Step: each.step}, backend.Author{Sender: sender}); err == nil {
				t.Error("it was committed")
			}
			c.Await(0, "1", "SELECT count(*) FROM a")
		})
	}
}
