package sql

import (
	"cmp"
	"context"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/contract/backend"
	"shoal/internal/values/topology"
)

// A client that has given a request up may have gone on through another node. So whatever changes the cluster calls checkWanted
// after it has taken its snapshot: a statement as it starts, a function as it is called, and an edit of the catalog each time it is tried.

// Stamp implements system.Session.
func (x *execution) Stamp() (topology.Stamp, error) {
	now, err := x.config().Reader.Snapshot(x.ctx)
	return now.Stamp, err
}

// SetDeadline implements system.Session.
func (x *execution) SetDeadline(deadline backend.Deadline, isLocal bool) {
	if s := x.session; isLocal {
		s.transaction.deadline = &deadline
	} else {
		s.deadline, s.transaction.deadline = deadline, nil
	}
}

// currentDeadline returns the transaction's own, or else the session's.
func (s *Session) currentDeadline() backend.Deadline {
	return *cmp.Or(s.transaction.deadline, &s.deadline)
}

// CheckWanted implements system.Session.
func (x *execution) CheckWanted() error { return x.session.checkWanted(x.ctx) }

// checkWanted fails if the session's client has left, or its deadline has passed.
func (s *Session) checkWanted(ctx context.Context) error {
	return s.author(nil).CheckWantedNow(ctx, s.engine.config.Reader.Snapshot)
}

// changesCluster reports whether a statement may change anything outside its session, apart from what a query, a function or
// a commit within it does. Any kind that is not listed does.
func changesCluster(tree *pg.Node) bool {
	switch node := tree.Node.(type) {
	case *pg.Node_CopyStmt:
		return node.CopyStmt.IsFrom
	case *pg.Node_SelectStmt, *pg.Node_ExplainStmt, *pg.Node_CallStmt,
		*pg.Node_TransactionStmt, *pg.Node_ConstraintsSetStmt,
		*pg.Node_VariableSetStmt, *pg.Node_VariableShowStmt, *pg.Node_DiscardStmt, *pg.Node_UnlistenStmt,
		*pg.Node_PrepareStmt, *pg.Node_ExecuteStmt, *pg.Node_DeallocateStmt,
		*pg.Node_DeclareCursorStmt, *pg.Node_FetchStmt, *pg.Node_ClosePortalStmt:
		return false
	}
	return true
}
