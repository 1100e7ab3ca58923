package rowtxn

import (
	"slices"
	"strings"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// uniform has the same row under every key.
type uniform struct {
	Rows
	row []byte
}

func (u uniform) Get(keyspace.RowID) rows.Chain {
	return rows.Chain{Versions: []rows.Version{{Stamp: 1, Row: u.row}}}
}

func (uniform) Dropped(catalog.TableID) bool { return false }

func (uniform) Note(error) {}

func TestACheckHoldsFewLargeRows(t *testing.T) {
	const rowBytes = 1 << 20
	replace := backend.Mutation{Device: keys.Global, Old: []types.Value{}, Seen: 1}
	c := changer{
		Change: &command.Change{Kind: command.Prepare, Mutations: slices.Repeat([]backend.Mutation{replace}, 40)},
		Range:  Range{Rows: uniform{row: types.AppendRow(nil, []types.Value{types.NewText(strings.Repeat("x", rowBytes))})}, Span: keyspace.Everything, Gate: &Gate{}},
	}
	c.Stamp, c.Request.Deadline = 2, 2
	if held, result := c.check(); result.Status != command.Done || len(held)*rowBytes > MaxCheckedBytes+rowBytes {
		t.Errorf("a check gives %+v, and holds %d rows", result, len(held))
	}
}
