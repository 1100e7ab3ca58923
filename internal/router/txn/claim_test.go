package txn_test

import (
	"context"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const bookOnce = "BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO a VALUES ('p', 'l', 'x', 1); COMMIT"

func TestACommitThatStallsPastItsAdvisoryLockIsNotSaved(t *testing.T) {
	c := openAccounts(t, "p")
	n := c.Node(0)
	err := overtaken(t, c, bookOnce, func() {
		reaper := sql.NewEngine(sql.Config{Reader: n.Router(), Writer: n.Router(), Schema: n.Meta()})
		for key := range n.Meta().Catalog().Pending {
			if err := reaper.Settle(t.Context(), key); err != nil {
				t.Error(err)
			}
		}
	})
	if !sqlstate.Is(err, pgerrcode.LockNotAvailable) {
		t.Errorf("got %v", err)
	}
	c.Await(0, "1", "SELECT count(*) FROM a")
}

// undecided is a Writer that holds back a commit of a client, and says that it does not know its outcome.
type undecided struct {
	backend.Writer
	held []backend.Mutation
}

func (u *undecided) Save(ctx context.Context, mutations []backend.Mutation, by backend.Author) (topology.Stamp, error) {
	if mutations[0].Table == catalog.SequenceTable {
		return u.Writer.Save(ctx, mutations, by)
	}
	u.held = mutations
	return 0, sqlstate.Errorf(sqlstate.OutcomeUnknown, "its range is slow")
}

func TestACommitInDoubtCannotFollowTheNextHolderOfItsAdvisoryLock(t *testing.T) {
	c := openAccounts(t, "p")
	n := c.Node(0)
	slow := &undecided{Writer: n.Router()}
	s, err := sql.NewEngine(sql.Config{Reader: n.Router(), Writer: slow, Schema: n.Meta()}).NewSession(c.Connect(0).Config().User, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if err := s.Run(t.Context(), bookOnce, &sqltest.Sink{}); !sqlstate.Is(err, sqlstate.OutcomeUnknown) {
		t.Fatalf("got %v", err)
	}
	c.Await(0, "t", "SELECT pg_try_advisory_xact_lock(1)")
	if err := n.Router().Commit(t.Context(), slow.held); err == nil {
		t.Error("the commit took effect after another session had its lock")
	}
	c.Await(0, "1", "SELECT count(*) FROM a")
}
