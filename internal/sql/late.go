package sql

import (
	"time"
	"unsafe"

	"shoal/internal/contract/backend"
	"shoal/internal/values/types"
)

// MarkLate follows NoteInput. The next statement must then be admitted if it is a plain query, and its transaction has nothing to lose.
func (s *Session) MarkLate(waited time.Duration) { s.input.late = waited }

// Lateness returns what MarkLate was given, or 0 once that no longer holds.
func (s *Session) Lateness() time.Duration { return s.input.late }

// shed returns the refusal of a statement that is late, if the node has no room for it.
func (x *execution) shed(p *Prepared) error {
	if t := &x.session.transaction; x.session.input.late == 0 || t.failed || t.hasBegun() || x.config().AdmitLate == nil {
		return nil
	}
	if x.catalog = x.config().Schema.Catalog(); x.replan(p) != nil || !p.statement.onlyReads {
		return nil
	}
	// The client's next input will be like this one, and should wait for a batch too.
	x.session.tookSnapshot = true
	return x.config().AdmitLate(backend.LateQueries{Waited: x.session.input.late, Count: 1})
}

// IsPlainText reports whether a text is known to start with a plain query. It keeps nothing of it.
func (s *Session) IsPlainText(encoded []byte) bool {
	text := unsafe.String(unsafe.SliceData(encoded), len(encoded))
	if len(text) >= largeTextBytes || types.CheckString(text) != nil {
		return false
	}
	source := &s.scanned
	source.Borrow()
	defer source.Release()
	_, found := source.Scan(text, 0)
	return found && s.engine.cache.onlyReads(source.Shape)
}

// IsPlainStatement is IsPlainText for the name of a prepared statement.
func (s *Session) IsPlainStatement(name []byte) bool {
	p := s.statements[string(name)]
	return p != nil && p.statement != nil && p.statement.onlyReads
}

// Shed refuses the plain queries of a late input, between transactions, at a fraction of the cost of an execution. Otherwise it admits them.
func (s *Session) Shed(late backend.LateQueries) error {
	config := &s.engine.config
	if s.input.late = 0; config.AdmitLate == nil {
		return nil
	}
	s.tookSnapshot = true
	refusal := config.AdmitLate(late)
	if refusal != nil && config.Monitor != nil {
		config.Monitor.CountShed(late.Count)
	}
	return refusal
}
