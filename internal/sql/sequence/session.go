package sequence

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Owner returns the column of a sequence, which is named as a regclass is.
func Owner(c *catalog.Catalog, name string) (*catalog.Column, error) {
	if names, ok := pgcatalog.SplitIdentifier(name); ok {
		if owner := c.SequenceOwner(names[len(names)-1]); owner != nil {
			return owner, nil
		}
	}
	return nil, sqlstate.Errorf(pgerrcode.WrongObjectType, "%q is not a sequence", name)
}

// Taken is what a session's currval and lastval answer from.
type Taken struct {
	// values has the last of each sequence, by its lasting id.
	values map[uint64]int64
	// last is the sequence of the last nextval, or nil. It is in values.
	last *catalog.Sequence
}

// NoteSet follows a setval whose value counts as used.
func (t *Taken) NoteSet(s *catalog.Sequence, value int64) {
	if t.values == nil {
		t.values = map[uint64]int64{}
	}
	t.values[s.LastingID()] = value
}

// NoteDrawn follows a nextval.
func (t *Taken) NoteDrawn(s *catalog.Sequence, value int64) {
	t.NoteSet(s, value)
	t.last = s
}

// Current returns the last value that was taken, of any sequence if the name is empty.
func (t *Taken) Current(c *catalog.Catalog, name string) (int64, error) {
	sequence, what := t.last, "lastval"
	if name != "" {
		owner, err := Owner(c, name)
		if err != nil {
			return 0, err
		}
		sequence, what = owner.Sequence, "currval of sequence \""+owner.Sequence.Name+"\""
	} else if sequence != nil && !exists(c, sequence.LastingID()) {
		sequence = nil
	}
	if sequence != nil {
		if value, taken := t.values[sequence.LastingID()]; taken {
			return value, nil
		}
	}
	return 0, sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState, "%s is not yet defined in this session", what)
}

func exists(in *catalog.Catalog, lastingID uint64) bool {
	for _, table := range in.Tables {
		for _, c := range table.Columns {
			if c.Sequence != nil && c.Sequence.LastingID() == lastingID {
				return true
			}
		}
	}
	return false
}

// Used lists the sequences of stored tables that a transaction has drawn from or set, each once.
type Used []*catalog.Sequence

// Admit adds a sequence of the transaction's own catalog. It fails if, by the newest stored one, another transaction has
// locked the sequence's table or has replaced it. That may give the sequence another counter.
func (u *Used) Admit(by backend.Author, own, stored *catalog.Catalog, s *catalog.Sequence) error {
	for table, column := range own.SequenceOwners() {
		if column.Sequence.ID != s.ID || table.ID >= catalog.FirstPrivateID {
			continue
		}
		if err := backend.AdmitWrite(by, stored, table.ID); err != nil {
			return err
		}
		if !slices.ContainsFunc(*u, func(used *catalog.Sequence) bool { return used.ID == s.ID }) {
			*u = append(*u, s)
		}
	}
	return nil
}

// Check fails if a stored catalog has restarted a sequence that the transaction has used, and so gives its values out again.
func (u *Used) Check(stored *catalog.Catalog) error {
	for _, used := range *u {
		if now := stored.SequenceOwner(used.Name); now != nil && now.Sequence.LastingID() == used.LastingID() && now.Sequence.ID != used.ID {
			err := sqlstate.Errorf(sqlstate.Conflict, "sequence %q was restarted after the transaction had used it", used.Name)
			err.Hint = sqlstate.RetryHint
			return err
		}
	}
	return nil
}
