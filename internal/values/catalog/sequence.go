package catalog

import (
	"iter"
	"math"

	"shoal/internal/values/types"
)

// SequenceTable holds the counter of each sequence, as a row under keys.Global, and the few rows by which
// commits agree. No catalog issues its id.
const SequenceTable TableID = 1 << 28

// ReceiptTable is a small table with the key of each commit that has stored rows ahead of its definitions.
// No catalog comes to issue its id, so release 0.6.0 keeps and serves its rows too.
const ReceiptTable = upgradedID - 1

// SequenceNameOption is the namespace of the options with which CREATE TABLE names its columns' sequences,
// as in WITH (sequence_name.id = 't_id_seq1').
const SequenceNameOption = "sequence_name"

// Sequence numbers the rows of the column that owns it. It is immutable.
type Sequence struct {
	// ID names its counter. It is random, so that a transaction can use a sequence that it has
	// not committed yet.
	ID               uint64
	Name             string
	Start, Increment int64
	Identity         Identity
	// FirstID is the ID that it had before its first restart, or 0.
	FirstID uint64 `json:",omitzero"`
}

// LastingID names the sequence across its restarts.
func (s *Sequence) LastingID() uint64 {
	if s.FirstID != 0 {
		return s.FirstID
	}
	return s.ID
}

// LargestSerial returns the last value that a sequence gives a column of an integer type.
func LargestSerial(t types.Type) int64 {
	return min(int64(math.MaxInt64)>>(64-8*t.Size()), math.MaxInt64-1)
}

// Identity is pg_attribute.attidentity.
type Identity string

// The ways in which a column owns a sequence.
const (
	Serial            Identity = ""
	IdentityAlways    Identity = "a"
	IdentityByDefault Identity = "d"
)

// Words returns when an identity is generated, as SQL has it.
func (i Identity) Words() string {
	return map[Identity]string{IdentityAlways: "ALWAYS", IdentityByDefault: "BY DEFAULT"}[i]
}

// SequenceOwners yields each column that has a sequence, with its table.
func (c *Catalog) SequenceOwners() iter.Seq2[*Table, *Column] {
	return func(yield func(*Table, *Column) bool) {
		for _, table := range c.Tables {
			for i := range table.Columns {
				if table.Columns[i].Sequence != nil && !yield(table, &table.Columns[i]) {
					return
				}
			}
		}
	}
}

// HasSequences reports whether any column has a sequence.
func (c *Catalog) HasSequences() bool {
	for range c.SequenceOwners() {
		return true
	}
	return false
}

// SequenceOwner returns the column whose sequence has the given name, or nil.
func (c *Catalog) SequenceOwner(name string) *Column {
	for _, column := range c.SequenceOwners() {
		if column.Sequence.Name == name {
			return column
		}
	}
	return nil
}

// TableOfSequence returns the table that has one of the catalog's sequences.
func (c *Catalog) TableOfSequence(s *Sequence) *Table {
	for table, column := range c.SequenceOwners() {
		if column.Sequence == s {
			return table
		}
	}
	return nil
}
