package exec

import (
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// Devices are of one class if the joins above a scan pair them with equal rows. A scan that merges devices
// returns a row for each class, so the joins need no more than to tell the classes apart. This file does that for a batch.

// deviceRows is a join's right side, as far as it tells a batch's devices apart.
type deviceRows struct {
	// of holds 0 for a device with no row, and otherwise 1 + the position of its row among the count distinct ones.
	of       [scan.MaxBatchDevices]uint8
	count    int
	distinct []types.Vector
	// apart says that no two devices are alike. Some have several rows, or rows with numerics or floats, which can
	// be equal and yet look different. of then only says which have any.
	apart bool
}

// classifier divides the current devices' classes by the rows that a join has stored for them.
type classifier struct {
	// rows is own, or else shared with other queries.
	rows  *deviceRows
	own   deviceRows
	table *column.Table
	// renumbered holds 1 + the new class of an old class and a distinct row.
	renumbered []uint8

	// line holds the distinct rows of all the line's batches so far. inLine holds the position there of each of
	// the batch's, after none.
	line   *column.Table
	inLine []int32
	keys   []*types.Vector
	held   account
}

func tableOf(vectors []*types.Vector) *column.Table {
	return column.NewTable(plan.Map(vectors, func(v *types.Vector) types.Kind { return v.Kind })...)
}

// number comes once the join has built its own right side.
func (c *classifier) number(j *join) {
	stored := j.stored.vectors
	c.rows, c.own = &c.own, deviceRows{count: 1}
	c.own.apart = j.repeats && !j.filtersLeft() || j.rows > 0 && slices.ContainsFunc(stored, func(v *types.Vector) bool {
		return v.Kind.Layout() != types.LayoutInts && v.Kind.Layout() != types.LayoutStrings
	})
	var numbers []int32
	if len(stored) > 0 && !c.own.apart {
		if c.table == nil {
			c.table = tableOf(stored)
		}
		c.table.Reset()
		numbers = c.table.Add(stored, j.rows)
		c.own.count, c.own.distinct = c.table.Len(), c.table.Keys
	}
	for device, row := range j.heads {
		if row != none && len(numbers) > 0 {
			c.own.of[device] = uint8(numbers[row]) + 1
		} else if row != none {
			c.own.of[device] = 1
		}
	}
}

// classify leaves the replica the devices that the join can return, and divides their classes.
func (c *classifier) classify(j *join) {
	r, of := j.x.replica, &c.rows.of
	if j.kind != plan.LeftJoin {
		list, n, wanted := column.Resized(j.devices.list, len(r.devices)), 0, j.needsMatch()
		for _, device := range r.devices {
			list[n] = device
			n += int(truth((of[device%scan.MaxBatchDevices] != 0) == wanted))
		}
		j.devices.list, r.devices = list[:n], list[:n]
	}
	switch width := c.rows.count + 1; {
	case c.rows.apart || r.apart:
		r.apart = true
	case j.kind != plan.LeftJoin && c.rows.count <= 1:
	case r.classCount == 1:
		r.classes, r.classCount = *of, width
	default:
		c.renumbered = column.Resized(c.renumbered, r.classCount*width)
		clear(c.renumbered)
		count := uint8(0)
		for _, device := range r.devices {
			device %= scan.MaxBatchDevices
			class := &c.renumbered[int(r.classes[device])*width+int(of[device])]
			if *class == 0 {
				count++
				*class = count
			}
			r.classes[device] = *class - 1
		}
		r.classCount = int(count)
	}
}

// classList is the classes of the devices that a scan reads, numbered in the order of their first devices.
type classList struct {
	scan.Classes
	firsts []int32
}

func (l *classList) number(devices []int32, r *replica) {
	var numbers [256]uint8
	of := column.Resized(l.Of, len(devices))
	l.firsts = l.firsts[:0]
	for i, device := range devices {
		class := r.classes[device%scan.MaxBatchDevices]
		if r.apart {
			class = uint8(device)
		}
		number := &numbers[class]
		if *number == 0 {
			l.firsts = append(l.firsts, device)
			*number = uint8(len(l.firsts))
		}
		of[i] = *number - 1
	}
	l.Classes = scan.Classes{Devices: devices, Of: of, Count: len(l.firsts)}
}
