package meta

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"

	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

func addTable(c *catalog.Catalog, name string) {
	table := &catalog.Table{ID: c.NewID(), Name: name, Kind: catalog.GlobalTable, PrimaryKey: []int{0}}
	for i := range 7 {
		table.Columns = append(table.Columns, catalog.Column{Name: fmt.Sprint("some_column_", i), Type: types.Text, NotNull: true})
	}
	c.Tables[name] = table
}

func TestChangesToALargeCatalogAreSmall(t *testing.T) {
	tier.NoRace(t)
	for _, tables := range []int{5, 10_000} {
		s, want := newState(), catalog.New()
		for i := range tables {
			addTable(want, fmt.Sprint("table_", i))
		}
		want.Version = 1
		whole, err := json.Marshal(want)
		if err != nil || len(whole) > MaxCatalogBytes {
			t.Fatalf("%d tables take %d bytes, with the error %v", tables, len(whole), err)
		}
		s.apply(command{ID: 1, Catalog: whole})
		views, sent := []*View{emptyView()}, 0
		for i := range 30 {
			edit := func(c *catalog.Catalog) error {
				addTable(c, fmt.Sprint("new_", i))
				delete(c.Tables, fmt.Sprint("new_", i-2))
				c.Tables["table_0"].Columns = append(c.Tables["table_0"].Columns, catalog.Column{Name: fmt.Sprint(i), Missing: types.NewInt(0)})
				c.Users["guest"] = &catalog.User{Verifier: fmt.Sprint(i)}
				return nil
			}
			change, err := editCatalog(s.view, edit)
			change.ID, sent = uint64(i+2), sent+len(change.Catalog)+len(change.Patch)
			if result := s.apply(change); err != nil || edit(want) != nil || result.Stale || result.Refusal != nil {
				t.Fatalf("change %d gave %+v and %v", i, result, err)
			}
			change.ID += 1000
			if !s.apply(change).Stale {
				t.Fatal("a change was stored twice")
			}
			want.Version++
			views = append(views, s.view)
		}
		if sent > 200_000 {
			t.Errorf("changes among %d tables took %d bytes", tables, sent)
		}
		for _, old := range views {
			got, err := old.with(s.view.since(old.Revision))
			if err != nil || !reflect.DeepEqual(got.Catalog.Tables, want.Tables) || !reflect.DeepEqual(got.Catalog.Users, want.Users) || got.Catalog.Version != want.Version {
				t.Fatalf("from revision %d the catalog differs, with the error %v", old.Revision, err)
			}
			if table := want.Tables["new_29"]; got.Catalog.TableByID(table.ID) == nil || got.Catalog.TableByID(table.ID-2) != nil {
				t.Fatal("tables are not found by their ids")
			}
		}
	}
}
