package commit

import (
	"context"
	"encoding/binary"
	"errors"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// ownRow returns the insertion of a row that the engine keeps for itself. It lies among the
// sequences, which no query reads.
func ownRow(kind string, id uint64, value int64) backend.Mutation {
	key := binary.BigEndian.AppendUint64([]byte(kind), id)
	return backend.Mutation{Table: catalog.SequenceTable, Device: keys.Global, RowKey: string(key), New: []types.Value{types.NewInt(value)}}
}

// The values of a verdict.
const (
	verdictAbandoned = iota
	verdictCommitted
)

// verdict says what becomes of a pending commit's definitions. The commit inserts it with its rows, and
// whoever takes the commit for dead inserts the opposite. The first stands for good.
func verdict(key uint64, value int64) backend.Mutation { return ownRow("commit", key, value) }

var errRenewed = errors.New("the lease was renewed while it was being ended")

// Settle ends a pending commit that may have died. Its definitions are stored if its rows were, and otherwise
// neither ever is. Any goroutine may call it.
func (e *Committer) Settle(ctx context.Context, key uint64) error {
	outwaited, err := e.outwaitLease(ctx, key)
	if err != nil {
		return err
	} else if outwaited != 0 {
		ctx = backend.Afresh(ctx)
	}
	fence, committed := verdict(key, verdictAbandoned), false
	err = e.SaveRows(ctx, backend.Author{}, func(found StoredRows, _ bool) ([]backend.Mutation, error) {
		if row := found[MutationID(&fence)]; row != nil {
			committed = row[0].Int() == verdictCommitted
			return nil, nil
		}
		return []backend.Mutation{fence}, nil
	})
	if err != nil {
		return err
	}
	return e.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if entry := c.Pending[key]; entry != nil && entry.Through > outwaited {
			return errRenewed
		}
		c.EndPending(key, committed, e.Schema.Now())
		return nil
	})
}

// endPending does nothing to a commit that has ended, but makes sure that all nodes see its end.
func (e *Committer) endPending(ctx context.Context, key uint64, commits bool) error {
	return e.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		c.EndPending(key, commits, e.Schema.Now())
		return nil
	})
}
