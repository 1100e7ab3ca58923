package migrate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/meta"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// Rows reads the tables of rows.
type Rows interface {
	// StoredKinds returns the kind of the values at each position of a table's rows, outside some spans.
	StoredKinds(context.Context, *catalog.Table, []keys.Span) ([]types.Kind, error)
}

// rowsPatience is how long a range of rows may be down before the migration goes on without it.
const rowsPatience = 30 * time.Second

// raiseVersion is the last step.
func (m *Migration) raiseVersion(ctx context.Context) error {
	active := m.version()
	stored, err := m.storedKinds(ctx)
	if err == nil || m.unreadSince.IsZero() {
		m.unreadSince = time.Now()
	}
	unsearched := sqlstate.Is(err, sqlstate.Unavailable) && time.Since(m.unreadSince) > rowsPatience
	if unsearched {
		m.config.Log.Warn("no column can be added until shoal recover --apply has looked for the values of lost ones", "reason", err)
	} else if err != nil {
		return fmt.Errorf("all tables of rows to be read once: %w", err)
	}
	raise := func(c *catalog.Catalog) error {
		if c.ClusterVersion >= version.V6 {
			return errors.New("another node has set it")
		}
		for _, table := range c.Tables {
			table.CoverLostColumns(stored[table.ID])
		}
		c.ClusterVersion, c.ColumnsInDoubt = version.V6, c.ColumnsInDoubt || unsearched
		return nil
	}
	if err = m.outdateAbsent(ctx); err == nil {
		reason := fmt.Sprintf("the cluster went from version %d to %d", active, version.V6)
		err = m.config.Meta.ChangeCatalogFor(ctx, ctx, raise, backend.Event{Kind: "upgrade", At: time.UnixMicro(m.config.Meta.Now()), Reason: reason})
	}
	if err != nil {
		return fmt.Errorf("the meta range to take the new version: %w", err)
	}
	return nil
}

// storedKinds looks for the values of columns that a recovery by release 0.2.0 or earlier lost, since that left no mark.
func (m *Migration) storedKinds(ctx context.Context) (_ map[catalog.TableID][]types.Kind, err error) {
	known, stored := m.config.Meta.Catalog(), map[catalog.TableID][]types.Kind{}
	for _, table := range known.Tables {
		if known.GainsColumns(table) && err == nil {
			stored[table.ID], err = m.config.Rows.StoredKinds(ctx, table, nil)
		}
	}
	return stored, err
}

// outdateAbsent records that the nodes which last ran a release before 0.5.0 can return only with one that has version 6.
// Their peers refuse any other. The meta range would otherwise keep the version down for a node that may never return.
func (m *Migration) outdateAbsent(ctx context.Context) error {
	for _, node := range m.config.Meta.View().Nodes {
		if node.State == meta.Removed || node.Program.Newest >= version.V6 {
			continue
		}
		if node.Program.Newest = version.V6; node.Displaced {
			node.PeerAddress = "" // It would displace the node that has it now.
		}
		if err := m.config.Meta.Register(ctx, node); err != nil {
			return err
		}
	}
	return nil
}
