package exec

import (
	"encoding/binary"
	"hash/maphash"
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
	keys       []classKey
	packedKeys string
}

// setApart makes each device a class by itself.
func (c *batchClasses) setApart() {
	c.Of, c.firsts, c.Count = column.Resized(c.Of, len(c.Devices)), append(c.firsts[:0], c.Devices...), len(c.Devices)
	for i := range c.Of {
		c.Of[i] = uint8(i)
	}
}

// classKey is a class's rows, as appendKey writes them.
type classKey struct {
	hash uint64
	rows string
	// line is set only in the classes of a scan.Line, and if the plan shows it.
	line string
}

// classifier finds a batch's classes.
type classifier struct {
	// joins are those by device above the scan, the outermost first. Each has built its right side.
	joins []*join
	// own is not shared, and narrowed is for a scan that leaves out more devices.
	own, narrowed batchClasses
	renumbered    []uint8
	keys          []byte
	keyEnds       []int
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
		out.setApart()
		return
	}
	for _, j := range c.joins {
		if side := j.devices.side; side != nil && !j.filtersLeft() {
			c.divide(out, j, side.numbers)
		} else if !j.filtersLeft() {
			c.divide(out, j, j.numberRows())
		}
	}
	c.keys, c.keyEnds = c.keys[:0], append(c.keyEnds[:0], 0)
	for _, device := range out.firsts {
		c.appendKey(device)
		c.keyEnds = append(c.keyEnds, len(c.keys))
	}
	out.packedKeys, out.keys = string(c.keys), column.Resized(out.keys, out.Count)
	for class := range out.keys {
		rows := out.packedKeys[c.keyEnds[class]:c.keyEnds[class+1]]
		out.keys[class] = classKey{hash: maphash.String(sideSeed, rows), rows: rows}
	}
}

func (j *join) setsAllApart() bool {
	return j.repeats && !j.filtersLeft() || j.rows > 0 && slices.ContainsFunc(j.stored.vectors, func(v *types.Vector) bool {
		return v.Kind.Layout() != types.LayoutInts && v.Kind.Layout() != types.LayoutStrings
	})
}

// numberRows gives a join's equal stored rows equal numbers. It returns none if they have no columns.
func (j *join) numberRows() []int32 {
	stored, d := j.stored.vectors, j.devices
	if len(stored) == 0 || j.rows == 0 {
		return nil
	}
	if d.distinct == nil {
		d.distinct = column.NewTable(plan.Map(stored, func(v *types.Vector) types.Kind { return v.Kind })...)
	}
	d.distinct.Reset()
	return d.distinct.Add(stored, stored[0].Len())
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

// appendKey writes for each join whether it has a row for a device, and then that row. An integer takes eight
// bytes, and a text a length before its own, each after whether it is NULL. So reading them copies nothing.
func (c *classifier) appendKey(device int32) {
	for _, j := range c.joins {
		row := j.heads[device]
		c.keys = append(c.keys, byte(truth(row != none)))
		for i := 0; i < len(j.stored.vectors) && row != none; i++ {
			switch v := j.stored.vectors[i]; {
			case v.IsNull(int(row)):
				c.keys = append(c.keys, 0)
			case v.Kind == types.KindText:
				c.keys = append(binary.LittleEndian.AppendUint32(append(c.keys, 1), uint32(len(v.Strings[row]))), v.Strings[row]...)
			default:
				c.keys = binary.LittleEndian.AppendUint64(append(c.keys, 1), uint64(v.Ints[row]))
			}
		}
	}
}

// readRow adds one join's row in a key to some vectors, or NULLs if it has none. It returns the rest of the key.
func readRow(key string, vectors []types.Vector) (rest string, found bool) {
	found, key = key[0] != 0, key[1:]
	for i := range vectors {
		switch v := &vectors[i]; {
		case !found:
			v.Append(types.Null())
		case key[0] == 0:
			v.Append(types.Null())
			key = key[1:]
		case v.Kind == types.KindText:
			end := 5 + int(binary.LittleEndian.Uint32([]byte(key[1:5])))
			v.Append(types.NewText(key[5:end]))
			key = key[end:]
		default:
			v.Append(types.NewInteger(v.Kind, int64(binary.LittleEndian.Uint64([]byte(key[1:9])))))
			key = key[9:]
		}
	}
	return key, found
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
