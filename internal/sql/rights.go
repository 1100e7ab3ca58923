package sql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/auth"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/system/cpu"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// A role is checked wherever something takes effect, in a catalog that holds every revocation
// acknowledged before then. A statement's own snapshot has one. The checks here are for what goes
// on under an older snapshot: cursors, portals, COPY, REPEATABLE READ and commits.

// rights is what one catalog lets a session do.
type rights struct {
	in     *catalog.Catalog
	role   catalog.Role
	plants catalog.Plants
	who    catalog.Grantee
}

// used has all the rights that a statement has needed, and the limits with which it began.
type used struct {
	role       catalog.Role
	smallReads []catalog.SmallRead
	plants     catalog.Plants
}

func (s *Session) rightsIn(c *catalog.Catalog) rights {
	who, _ := c.Grantee(s.user, s.isToken)
	return rights{c, s.role(c), c.PlantsOf(s.user, s.isToken), who}
}

// isLimited reports whether the session is limited to plants, in the statement's catalog or in a newer one.
func (x *execution) isLimited() bool {
	s := x.session
	return x.catalog.PlantsOf(s.user, s.isToken) != nil || s.newestCatalog().PlantsOf(s.user, s.isToken) != nil
}

// LimitedGrantee implements system.Session.
func (x *execution) LimitedGrantee() (_ catalog.Grantee, isLimited bool) {
	return x.session.rights.who, x.plants != nil
}

// checkCountsShown refuses to tell how many rows a plan meets, if some of those are of a table that is open only through a view.
func (x *execution) checkCountsShown() error {
	r := x.session.rights
	for i := 0; i < len(x.smallReads) && r.plants != nil; i++ {
		if read := x.smallReads[i]; !r.in.Grants(read.WithoutViews(), r.who) {
			return sqlstate.Errorf(pgerrcode.InsufficientPrivilege, "permission denied: EXPLAIN ANALYZE would count rows of %s that the granted view leaves out", read.Table.Name)
		}
	}
	return nil
}

// mayMissRevocation reports whether the statement's snapshot is an old one, or it needs a right and has no snapshot.
func (x *execution) mayMissRevocation(s *statement) bool {
	if x.snapshot.Catalog == nil {
		return s.needs == bind.NeedsNothing && s.role != catalog.AnyRole
	}
	return x.session.transaction.snapshot.Catalog != nil
}

// authorizeWith is authorize for a plan that is about to run.
func (x *execution) authorizeWith(needed catalog.Role, reads []catalog.SmallRead) error {
	if len(reads) > 0 {
		// The plans before it, such as those of an INSERT's earlier rows, have been run.
		x.smallReads = reads
	}
	return x.authorize(needed)
}

// authorize checks the session's rights in the newest catalog at hand.
func (x *execution) authorize(needed catalog.Role) error {
	if needed.Writes() {
		cpu.StepAside(x.ctx)
	}
	s, newest := x.session, x.session.newestCatalog()
	if c := x.snapshot.Catalog; c != nil && c.Version > newest.Version {
		newest = c
	}
	if s.rights.in != newest || s.rights.role == 0 {
		s.rights = s.rightsIn(newest)
	}
	if err := cmp.Or(s.rights.allow(s.user, needed), s.rights.allowReads(x.smallReads)); err != nil {
		return err
	}
	if plants := s.rights.plants; x.role == 0 {
		x.plants = plants
	} else if !plants.Covers(x.plants) {
		return errNarrowed(s.user)
	}
	s.transaction.role, x.role, x.writes = s.transaction.role|needed, x.role|needed|catalog.AnyRole, x.writes || needed.Writes()
	return nil
}

func (s *Session) authorize(c *catalog.Catalog, needed catalog.Role) error {
	return s.rightsIn(c).allow(s.user, needed)
}

func (r rights) allow(user string, needed catalog.Role) error {
	switch role := r.role; {
	case role == 0:
		return errRevoked(user)
	case !role.Has(needed &^ catalog.EveryPlant):
		return sqlstate.Errorf(pgerrcode.InsufficientPrivilege, "permission denied: this needs the role %s, and %q has the role %s", needed, user, role)
	case needed.Has(catalog.EveryPlant) && r.plants != nil:
		err := sqlstate.Errorf(pgerrcode.InsufficientPrivilege, "permission denied: this concerns every plant, and %q is limited to some", user)
		err.Hint = "Such a user cannot truncate, take an advisory lock, change a small table that is not by_plant, or read the views of shoal that name plants."
		return err
	}
	return nil
}

func (r rights) allowReads(reads []catalog.SmallRead) error {
	for i := 0; i < len(reads) && r.plants != nil; i++ {
		if read := reads[i]; !r.in.Grants(read, r.who) {
			why, shown := "its rows are not kept by plant", "all its rows"
			if read.Table.Kind != catalog.GlobalTable {
				why, shown = "it is refreshed from every plant", "its rows of their plants"
			}
			err := sqlstate.Errorf(pgerrcode.InsufficientPrivilege, "permission denied for table %s: %s, and %q is limited to some plants", read.Table.Name, why, r.who.Name)
			err.Hint = fmt.Sprintf("GRANT SELECT ON %s TO %s would show them %s.", pgcatalog.QuoteIdentifier(read.Table.Name), pgcatalog.QuoteIdentifier(r.who.Name), shown)
			if read.Table.Kind == catalog.GlobalTable && read.Table.HasPlantKey() {
				err.Hint += fmt.Sprintf(" ALTER TABLE %s SET (by_plant) would give them only those of their plants.", pgcatalog.QuoteIdentifier(read.Table.Name))
			}
			return err
		}
	}
	return nil
}

func errNarrowed(user string) error {
	return sqlstate.Errorf(pgerrcode.InsufficientPrivilege, "permission denied: %q has been limited to fewer plants since this began", user)
}

// confirmCommit fails if the session has lost a right that its transaction has used, or if the node cannot find out.
// It leaves its snapshot to a commit that has no other step before its rows.
func (s *Session) confirmCommit(ctx context.Context) error {
	// Other statements may have read at later stamps than that of a snapshot which they share.
	t, isShared := &s.transaction, s.recent.taken.Catalog != nil
	snapshot, err := s.confirmCatalog(ctx)
	if err != nil {
		return err
	}
	if err := s.authorize(s.newestCatalog(), t.role); err != nil {
		return err
	}
	if !isShared && t.hasOnlyPlainRows() {
		backend.TimesheetOf(ctx).Snapshot.Store(&snapshot)
	}
	plants := s.newestCatalog().PlantsOf(s.user, s.isToken)
	if plants == nil {
		return nil
	}
	forbids := func(device keys.Key) bool {
		plant, _, _ := device.Names()
		return !plants.Allows(plant)
	}
	forbidsChange := func(m backend.Mutation) bool {
		switch table := cmp.Or(t.Catalog, t.named).TableByID(m.Table); {
		case table != nil && table.IsEntries:
			return false
		case table != nil && m.Device == keys.Global && table.IsByPlant():
			now := s.newestCatalog().TableByID(m.Table)
			return now != nil && !now.IsByPlant() || !slices.ContainsFunc(plants, func(plant string) bool {
				return strings.HasPrefix(m.RowKey, string(types.AppendKey(nil, types.NewText(plant))))
			})
		}
		return forbids(m.Device)
	}
	if slices.ContainsFunc(t.Writes.Log, forbidsChange) ||
		slices.ContainsFunc(t.Writes.Readings, func(r backend.Reading) bool { return forbids(r.Device) }) {
		return errNarrowed(s.user)
	}
	return nil
}

// confirmRole fails if the session lacks a role, or if the node cannot find out.
func (s *Session) confirmRole(ctx context.Context, needed catalog.Role) error {
	if _, err := s.confirmCatalog(ctx); err != nil {
		return err
	}
	return s.authorize(s.newestCatalog(), needed)
}

func (s *Session) confirmCatalog(ctx context.Context) (backend.Snapshot, error) {
	snapshot, err := s.freshSnapshot(ctx, time.Now())
	// A write may follow, which the next statement must see.
	s.recent = sharedSnapshot{}
	if err == nil {
		s.confirmed = snapshot.Catalog
	}
	return snapshot, err
}

// refreshRights reads the clock for the catalog's sake. If that does not answer, the session goes by
// the node's own copy, as a login does, so that an outage ends no read that could go on.
func (s *Session) refreshRights(ctx context.Context) {
	s.rightsAreFresh = true
	ctx, cancel := wait.WithTimeout(ctx, auth.CurrentCatalogWait)
	defer cancel()
	_, _ = s.confirmCatalog(backend.Afresh(ctx))
}

// newestCatalog returns the newest at hand, without the transaction's own changes.
func (s *Session) newestCatalog() *catalog.Catalog {
	own := s.engine.config.Schema.Catalog()
	if s.confirmed != nil && s.confirmed.Version > own.Version {
		return s.confirmed
	}
	return own
}

// reauthorize is authorize for a statement whose snapshot may be older than a revocation.
func (x *execution) reauthorize(needed catalog.Role) error {
	x.session.refreshRights(x.ctx)
	return x.authorize(needed)
}

// authorizeMoreRows ends a result that is still being sent once the node knows of a revocation. That of a saved change goes on.
func (x *execution) authorizeMoreRows() error {
	if s := x.session; x.rows == 0 || x.saved || s.newestCatalog().Version <= s.rights.in.Version {
		return nil
	}
	return x.authorize(x.role)
}

// ConfirmAdmin implements system.Session.
func (x *execution) ConfirmAdmin() error {
	if err := x.session.confirmRole(x.ctx, catalog.AdminRole); err != nil {
		return err
	}
	return x.authorize(catalog.AdminRole)
}

// asRole makes an edit check the session's role in the very catalog that it changes.
func (s *Session) asRole(needed catalog.Role, edit func(*catalog.Catalog) error) func(*catalog.Catalog) error {
	return func(c *catalog.Catalog) error {
		if err := s.authorize(c, needed); err != nil {
			return err
		}
		return edit(c)
	}
}

// authorizedInput is the input of a COPY, which its client may keep open for as long as it likes.
type authorizedInput struct {
	io.Reader
	x       *execution
	checked time.Time
}

func (a *authorizedInput) Read(into []byte) (int, error) {
	// A load that never pauses reads the clock this often.
	const steadyInterval = time.Second
	asked := time.Now()
	n, err := a.Reader.Read(into)
	if canceled := a.x.ctx.Err(); canceled != nil && err == nil {
		return 0, canceled
	}
	unchecked := time.Since(a.checked)
	if unchecked >= steadyInterval || unchecked >= maxSharedAge && (errors.Is(err, io.EOF) || time.Since(asked) >= maxSharedAge) {
		a.checked = time.Now()
		if refusal := a.x.reauthorize(a.x.role); refusal != nil {
			return 0, refusal
		}
	}
	return n, err
}
