package storage

import "shoal/internal/values/catalog"

// Knows reports whether a device is in memory, with a column for a sensor of a series table. An empty
// sensor asks only for the device. Neighbouring devices share their columns, so a name that one of
// them has counts for all. Any goroutine may call it.
func (r *Range) Knows(device []byte, table catalog.TableID, sensor string) bool {
	groups := r.published.Load().groups
	i := locate(groups, device)
	if i < 0 {
		return false
	}
	name, inLine := nameIn(groups[i].line, device)
	l := groups[i].layout.Load()
	if _, found := search(l.names, name); !inLine || !found {
		return false
	}
	return sensor == "" || l.find(table, sensor) != nil
}
