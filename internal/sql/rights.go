package sql

import (
	"context"
	"errors"
	"io"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/auth"
	"shoal/internal/values/catalog"
)

// A role is checked wherever something takes effect, in a catalog that holds every revocation
// acknowledged before then. A statement's own snapshot has one. The checks here are for what goes
// on under an older snapshot: cursors, portals, COPY, REPEATABLE READ and commits.

// confirmRole fails if the session lacks a role, or if the node cannot find out.
func (s *Session) confirmRole(ctx context.Context, needed catalog.Role) error {
	if err := s.confirmCatalog(ctx); err != nil {
		return err
	}
	return s.authorize(s.newestCatalog(), needed)
}

func (s *Session) confirmCatalog(ctx context.Context) error {
	snapshot, err := s.freshSnapshot(ctx, time.Now())
	// A write may follow, which the next statement must see.
	s.recent = sharedSnapshot{}
	if err == nil {
		s.confirmed = snapshot.Catalog
	}
	return err
}

// refreshRights reads the clock for the catalog's sake. If that does not answer, the session goes by
// the node's own copy, as a login does, so that an outage ends no read that could go on.
func (s *Session) refreshRights(ctx context.Context) {
	s.rightsAreFresh = true
	ctx, cancel := context.WithTimeout(ctx, auth.CurrentCatalogWait)
	defer cancel()
	_ = s.confirmCatalog(backend.Afresh(ctx))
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
	unchecked := time.Since(a.checked)
	if unchecked >= steadyInterval || unchecked >= maxSharedAge && (errors.Is(err, io.EOF) || time.Since(asked) >= maxSharedAge) {
		a.checked = time.Now()
		if refusal := a.x.reauthorize(a.x.role); refusal != nil {
			return 0, refusal
		}
	}
	return n, err
}
