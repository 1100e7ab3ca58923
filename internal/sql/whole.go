package sql

import (
	"shoal/internal/contract/backend"
	"shoal/internal/sql/commit"
	"shoal/internal/values/catalog"
)

// plan is planAtSnapshot, with a snapshot that has all or nothing of each commit whose definitions concern the statement.
func (x *execution) plan(p *Prepared) error {
	t := &x.session.transaction
	for {
		err := x.planAtSnapshot(p)
		seen := x.snapshot.Catalog
		if seen == nil || len(seen.Pending) == 0 || t.snapshot.Catalog != nil || t.failed {
			return err
		}
		concerns := commit.Everything
		if err == nil && !x.session.keepsSnapshot() {
			concerns = p.statement.concerns(x.catalog)
		}
		if failure := x.makeWhole(concerns); failure != nil {
			return failure
		} else if x.snapshot.Catalog == seen {
			return err
		}
	}
}

// makeWhole replaces the statement's snapshot, if that has only a part of a commit.
func (x *execution) makeWhole(concerns commit.Concern) error {
	whole, err := x.whole(x.snapshot, concerns)
	if err == nil && whole.Catalog != x.snapshot.Catalog {
		x.snapshot, x.session.recent = whole, sharedSnapshot{}
	}
	return err
}

// whole returns a snapshot, or else a later one, that has all or nothing of each commit that concerns the statement.
func (x *execution) whole(snapshot backend.Snapshot, concerns commit.Concern) (backend.Snapshot, error) {
	return x.session.engine.committer.Whole(x.ctx, snapshot, x.session.transaction.Pending.Holder(), concerns)
}

func (s *statement) concerns(c *catalog.Catalog) commit.Concern {
	if s.showsDefinitions {
		return commit.Everything
	}
	var uses *dependencies
	return func(name string) bool {
		if uses == nil {
			uses = newDependencies(c, s.reads)
		}
		return uses.has(name)
	}
}
