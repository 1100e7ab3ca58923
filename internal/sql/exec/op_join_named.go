package exec

import (
	"slices"
	"sort"

	"shoal/internal/sql/plan"
)

// namedDevices lets a join whose right side lists devices by name, such as a top ten, read only those on its left.
type namedDevices struct {
	// key is the position of the names among the join's keys. names holds the right side's, in order, as of epoch.
	key   int
	names []string
	epoch uint64
	list  []int32
	held  account
}

// newNamedDevices returns nil unless one of the keys is the name of each left row's device.
func newNamedDevices(left plan.Node, keys []plan.Expr) *namedDevices {
	var set plan.DeviceSet
	switch n := left.(type) {
	case *plan.Filter:
		return newNamedDevices(n.Input, keys)
	case *plan.Join:
		if n.Kind != plan.FullJoin {
			return newNamedDevices(n.Left, keys)
		}
	case *plan.RowScan:
		set = n.Devices
	case *plan.ReadingScan:
		set = n.Devices
	case *plan.SummaryScan:
		set = n.Devices
	}
	if key := slices.Index(keys, plan.Expr(set.Key[plan.DevicePart])); key >= 0 {
		return &namedDevices{key: key}
	}
	return nil
}

func (j *join) runOnNamed() error {
	d, r := j.named, j.x.replica
	if d.epoch != j.epoch {
		const nameBytes = 16
		d.epoch, d.names = j.epoch, append(d.names[:0], j.table.Keys[d.key].Strings...)
		slices.Sort(d.names)
		if err := j.x.charge(&d.held, nameBytes*len(d.names)); err != nil {
			return err
		}
	}
	all := r.devices
	defer func() { r.devices = all }()
	if r.devices = d.among(r.names, all); len(r.devices) == 0 {
		return nil
	}
	return j.left.run(j)
}

// among returns those of some devices that are named, given all the batch's names.
func (d *namedDevices) among(own []string, devices []int32) []int32 {
	d.list = d.list[:0]
	for names, rest := d.names, devices; len(rest) > 0; {
		skipped, found := slices.BinarySearch(names, own[rest[0]])
		if names = names[skipped:]; len(names) == 0 {
			break
		}
		if found {
			d.list, rest = append(d.list, rest[0]), rest[1:]
			continue
		}
		rest = rest[sort.Search(len(rest), func(i int) bool { return own[rest[i]] >= names[0] }):]
	}
	return d.list
}
