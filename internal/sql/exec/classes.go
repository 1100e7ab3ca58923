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

// batchClasses is the devices of a batch that the joins can return, in classes that are numbered in the order of their
// first devices. One that is made of shared sides is shared too, and is then immutable.
type batchClasses struct {
	// sides holds those that it is made of.
	sides []*builtSide
	scan.Classes
	firsts []int32
	// keys is the same for equal classes of any two batches. It is empty if each device is a class by itself, since
	// some have several rows, or rows with numerics or floats, which can be equal and yet look different.
	keys       []string
	packedKeys string
}

// classifier finds a batch's classes.
type classifier struct {
	// joins are those by device above the scan, the outermost first. Each has built its right side.
	joins []*join
	// own is not shared, and narrowed is for a scan that leaves out more devices.
	own, narrowed batchClasses
	// tables gives each join's equal rows equal numbers.
	tables     []*column.Table
	renumbered []uint8
	keys       []byte
	keyEnds    []int
}

// classesOf returns the classes of the current devices.
func (c *classifier) classesOf(r *replica) *batchClasses {
	if len(c.joins) == 0 || len(r.devices) < len(r.all) || slices.ContainsFunc(c.joins, func(j *join) bool { return j.devices.side == nil }) {
		c.classify(&c.own, r.devices)
		return &c.own
	}
	kept := &c.joins[len(c.joins)-1].devices.side.classes
	classes := kept.Load()
	if classes == nil || !slices.EqualFunc(classes.sides, c.joins, func(side *builtSide, j *join) bool { return side == j.devices.side }) {
		own := &c.own
		c.classify(own, r.all)
		classes = &batchClasses{
			sides:   plan.Map(c.joins, func(j *join) *builtSide { return j.devices.side }),
			Classes: scan.Classes{Devices: r.all, Of: slices.Clone(own.Of), Count: own.Count},
			firsts:  slices.Clone(own.firsts), keys: slices.Clone(own.keys), packedKeys: own.packedKeys,
		}
		if len(own.Devices) < len(r.all) {
			classes.Devices = slices.Clone(own.Devices)
		}
		kept.Store(classes)
	}
	return classes
}

func (c *classifier) classify(out *batchClasses, devices []int32) {
	out.Devices = append(out.Devices[:0], devices...)
	for _, j := range c.joins {
		if j.kind != plan.LeftJoin {
			out.Devices = slices.DeleteFunc(out.Devices, func(device int32) bool { return (j.heads[device] != none) != j.needsMatch() })
		}
	}
	out.Of, out.firsts, out.keys = column.Extended(out.Of[:0], len(out.Devices), 0), append(out.firsts[:0], out.Devices[:min(1, len(out.Devices))]...), out.keys[:0]
	if out.Count = len(out.firsts); slices.ContainsFunc(c.joins, (*join).setsAllApart) {
		for i := range out.Of {
			out.Of[i] = uint8(i)
		}
		out.firsts, out.Count = append(out.firsts[:0], out.Devices...), len(out.Devices)
		return
	}
	for i, j := range c.joins {
		if !j.filtersLeft() {
			c.divide(out, j, c.number(i, j))
		}
	}
	c.keys, c.keyEnds = c.keys[:0], append(c.keyEnds[:0], 0)
	for _, device := range out.firsts {
		c.appendKey(device)
		c.keyEnds = append(c.keyEnds, len(c.keys))
	}
	out.packedKeys, out.keys = string(c.keys), column.Resized(out.keys, out.Count)
	for class := range out.keys {
		out.keys[class] = out.packedKeys[c.keyEnds[class]:c.keyEnds[class+1]]
	}
}

func (j *join) setsAllApart() bool {
	return j.repeats && !j.filtersLeft() || j.rows > 0 && slices.ContainsFunc(j.stored.vectors, func(v *types.Vector) bool {
		return v.Kind.Layout() != types.LayoutInts && v.Kind.Layout() != types.LayoutStrings
	})
}

// number gives the i-th join's equal rows equal numbers. It returns none if they have no columns.
func (c *classifier) number(i int, j *join) []int32 {
	stored := j.stored.vectors
	if len(stored) == 0 || j.rows == 0 {
		return nil
	}
	c.tables = column.Extended(c.tables, len(c.joins), nil)
	if c.tables[i] == nil {
		c.tables[i] = column.NewTable(plan.Map(stored, func(v *types.Vector) types.Kind { return v.Kind })...)
	}
	c.tables[i].Reset()
	return c.tables[i].Add(stored, stored[0].Len())
}

// divide divides the classes by the numbers of a join's rows.
func (c *classifier) divide(out *batchClasses, j *join, numbers []int32) {
	width := 2
	if len(numbers) > 0 {
		width += int(slices.Max(numbers))
	}
	c.renumbered, out.firsts = column.Resized(c.renumbered, out.Count*width), out.firsts[:0]
	clear(c.renumbered)
	for i, device := range out.Devices {
		pair := int(out.Of[i]) * width
		if row := j.heads[device]; row != none && len(numbers) > 0 {
			pair += int(numbers[row]) + 1
		} else if row != none {
			pair++
		}
		if c.renumbered[pair] == 0 {
			out.firsts = append(out.firsts, device)
			c.renumbered[pair] = uint8(len(out.firsts))
		}
		out.Of[i] = c.renumbered[pair] - 1
	}
	out.Count = len(out.firsts)
}

func (c *classifier) appendKey(device int32) {
	for _, j := range c.joins {
		row := j.heads[device]
		c.keys = append(c.keys, byte(truth(row != none)))
		for i := 0; i < len(j.stored.vectors) && row != none; i++ {
			c.keys = types.AppendValue(c.keys, j.stored.vectors[i].Get(int(row)))
		}
	}
}

// narrow returns the classes of some of all's devices.
func (c *classifier) narrow(all *batchClasses, devices []int32) *batchClasses {
	if len(devices) == len(all.Devices) {
		return all
	}
	var numbers [scan.MaxBatchDevices]uint8
	out, at := &c.narrowed, 0
	out.Devices, out.Of, out.firsts, out.keys = devices, out.Of[:0], out.firsts[:0], out.keys[:0]
	for _, device := range devices {
		for all.Devices[at] != device {
			at++
		}
		class := all.Of[at]
		if numbers[class] == 0 {
			out.firsts = append(out.firsts, device)
			numbers[class] = uint8(len(out.firsts))
			if len(all.keys) > 0 {
				out.keys = append(out.keys, all.keys[class])
			}
		}
		out.Of = append(out.Of, numbers[class]-1)
	}
	out.Count = len(out.firsts)
	return out
}
