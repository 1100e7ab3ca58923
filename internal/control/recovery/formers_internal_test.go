package recovery

import (
	"slices"
	"testing"

	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

func TestATableWhoseRowsMovedWithoutTheSurvivorIsNamed(t *testing.T) {
	const former, present catalog.TableID = 20, 21
	type ids = []catalog.TableID
	for name, each := range map[string]struct {
		survivor       topology.RangeID
		holds, another ids
		keptIn         []string
	}{
		"another range has the earlier rows": {topology.FirstDeviceRange, nil, ids{former}, []string{"assets_before_recovery"}},
		"the earlier rows are freed":         {topology.FirstDeviceRange, nil, nil, []string{""}},
		"the survivor has the moved rows":    {topology.FirstDeviceRange, ids{present}, ids{former}, nil},
		"the rows have left its range":       {topology.GlobalRange, nil, ids{present}, nil},
		"it is of the meta range":            {topology.MetaRange, nil, ids{former}, nil},
	} {
		moved := &catalog.Table{ID: present, Name: "assets", Kind: catalog.RowTable, Formers: []catalog.Former{{ID: former, Kind: catalog.GlobalTable}}}
		c := &catalog.Catalog{Tables: map[string]*catalog.Table{"assets": moved}}
		if asked := slices.Sorted(slices.Values(c.FormerIDs())); !slices.Equal(asked, ids{former, present}) {
			t.Fatalf("a survey asks for %v", asked)
		}
		survivor := Copy{Range: &topology.Range{ID: each.survivor}, Formers: each.holds}
		found := &survey{copies: []Copy{survivor, {Formers: each.another}}}
		var keptIn []string
		for _, kept := range found.keepFormers(c, []Copy{survivor}, nil) {
			keptIn = append(keptIn, kept.In)
		}
		if !slices.Equal(keptIn, each.keptIn) {
			t.Errorf("where %s, the plan keeps them in %q", name, keptIn)
		}
	}
}
