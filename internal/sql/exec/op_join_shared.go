package exec

import (
	"hash/maphash"
	"slices"
	"sync/atomic"
	"unique"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/storage/prefetch"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// sharedSide lets all the queries of one plan share the right side of a join by device. Storage
// keeps it for each batch, and says which devices have changed since. So a change costs one query the work for one device.
type sharedSide struct {
	read scan.RowRead
	planKey
	// stale and fresh are for keepFresh.
	stale, fresh []int32
}

// planKey stands for a part of a plan, and the values of its parameters.
type planKey struct {
	node any
	// params lists the parameters that the part uses. key holds their values in epoch.
	params  []int
	key     scan.DerivedKey
	epoch   uint64
	encoded []byte
}

// builtSide is a join's right side for all of a batch's devices. It is immutable.
type builtSide struct {
	// classes is the last that has been made of this side, with those of the joins above it.
	classes atomic.Pointer[batchClasses]
	// classifies says that most queries need only that.
	classifies bool
	// numbers is what numberRows returns.
	numbers []int32
	vectors []types.Vector
	chains
	// names keeps the vectors' short strings canonical. All batches then share their bytes, which
	// stay in the processor's cache and compare by address.
	names []unique.Handle[string]
}

func newBuiltSide(j *join) (side *builtSide, bytes int) {
	const overhead = 768
	side = &builtSide{chains: j.chains}
	numbers := slices.Concat(j.heads, j.links)
	side.heads, side.links = numbers[:len(j.heads)], numbers[len(j.heads):]
	for _, v := range j.stored.vectors {
		side.vectors = append(side.vectors, side.copy(v))
	}
	bytes = footprint(j.stored.vectors)
	if side.classifies = j.devices.fusion != nil; side.classifies {
		// Each class has a first device, and a key that is about its rows.
		bytes = 2*bytes + 40*len(j.heads)
		if !j.setsAllApart() {
			side.numbers = slices.Clone(j.numberRows())
		}
	}
	return side, overhead + bytes + 4*len(numbers) + 2*longestName*len(side.names)
}

const longestName = 64

func (s *builtSide) copy(v *types.Vector) types.Vector {
	own := types.Vector{Kind: v.Kind}
	column.Append(&own, v, nil)
	for row := 0; row < len(own.Strings) && s.rows <= scan.MaxBatchDevices; row++ {
		if len(own.Strings[row]) <= longestName {
			name := unique.Make(own.Strings[row])
			own.Strings[row] = name.Value()
			if !slices.Contains(s.names, name) {
				s.names = append(s.names, name)
			}
		}
	}
	return own
}

// Prefetch implements scan.DerivedValue.
func (s *builtSide) Prefetch() {
	const mostRows = 2 * scan.MaxBatchDevices
	if s.classifies {
		if classes := s.classes.Load(); classes != nil {
			prefetch.Slice(classes.sides)
			prefetch.Slice(classes.Devices)
			prefetch.Slice(classes.Of)
			prefetch.Slice(classes.keys)
			prefetch.Text(classes.packedKeys)
		}
		return
	}
	prefetch.Slice(s.heads)
	for i := range s.vectors {
		v := &s.vectors[i]
		prefetch.Slice(v.Ints[:min(len(v.Ints), mostRows)])
		prefetch.Slice(v.Strings[:min(len(v.Strings), mostRows)])
	}
}

var sideSeed = maphash.MakeSeed()

// admit notes one node of an expression, and reports whether its result depends only on its operands and the key.
func (k *planKey) admit(e plan.Expr) bool {
	switch e := e.(type) {
	case plan.Param:
		k.params = append(k.params, e.Index)
	case *plan.Call:
		return e.Func.Volatility == builtin.Immutable
	case *plan.Quantified:
		return e.Func == nil || e.Func.Volatility == builtin.Immutable
	case *plan.Subquery:
		return false
	}
	return true
}

// settle sets k.key, and reports whether the run may share what it makes.
func (k *planKey) settle(x *execution) bool {
	if x.failures != nil || x.replica.from.key != "" {
		return false
	}
	if k.epoch != x.epoch {
		k.epoch, k.encoded = x.epoch, k.encoded[:0]
		for _, index := range k.params {
			k.encoded = types.AppendValue(k.encoded, x.params[index])
		}
		if k.key.Plan == nil || k.key.Args != string(k.encoded) {
			k.key = scan.DerivedKey{Plan: k.node, Args: string(k.encoded)}
			k.key.Hash = uint32(maphash.Comparable(sideSeed, k.key))
		}
	}
	return true
}

// newSharedSide returns nil unless the right side depends only on one table's rows and on parameters.
func newSharedSide(n *plan.Join) *sharedSide {
	s, scans := &sharedSide{planKey: planKey{node: n}}, 0
	traits := plan.NodeTraits(n.Right)
	pure := len(traits.Free) == 0 && !traits.Volatile
	plan.Visitor{
		Node: func(n plan.Node) {
			switch n := n.(type) {
			case *plan.RowScan:
				s.read, scans = scan.RowRead{Table: n.Table, Columns: columnsRead(n)}, scans+1
			case *plan.Filter, *plan.Project, *plan.Aggregate, *plan.DistinctOn:
			default:
				pure = false
			}
		},
		Expr: func(e plan.Expr) { pure = pure && s.admit(e) },
	}.WalkNode(n.Right)
	if !pure || scans != 1 {
		return nil
	}
	return s
}

// source returns the current batch, with s.key set, or nil if the side cannot be shared in this run.
func (s *sharedSide) source(x *execution) scan.DerivingBatch {
	r := x.replica
	if s == nil || len(r.names) < 2 || r.cutoffs.of(s.read.Table) != catalog.NoCutoff || !s.settle(x) {
		return nil
	}
	batch, _ := r.batch.(scan.DerivingBatch)
	return batch
}

// buildOnDevices is build, but from a side that other queries have built where there is one.
func (j *join) buildOnDevices() error {
	shared, replica := j.devices.shared, j.x.replica
	batch := shared.source(j.x)
	j.devices.side = nil
	if batch == nil {
		return j.build()
	}
	found := batch.Derived(shared.read, shared.key)
	side, _ := found.Value.(*builtSide)
	if side != nil && found.Stale.IsEmpty() {
		j.chains = side.chains
		j.stored.show(side.vectors, side.rows)
		j.devices.side = side
		return nil
	}
	if side == nil && !found.Wanted {
		return j.build()
	}
	devices := replica.devices
	replica.devices = replica.all
	j.startBuild()
	if side != nil {
		replica.devices = j.keepFresh(side, found.Stale)
	}
	err := j.finishBuild()
	replica.devices = devices
	if err != nil {
		// The cause may be a row of a device that this query does not read.
		return j.build()
	}
	side, bytes := newBuiltSide(j)
	batch.KeepDerived(shared.read, shared.key, side, bytes)
	j.devices.side = side
	return nil
}

// keepFresh stores the rows that an earlier side has of the devices that are not stale, and returns the other devices.
func (j *join) keepFresh(side *builtSide, stale scan.DeviceSet) []int32 {
	s := j.devices.shared
	s.stale, s.fresh = s.stale[:0], s.fresh[:0]
	for device, row := range side.heads {
		if stale.Has(device) {
			s.stale = append(s.stale, int32(device))
			continue
		}
		for ; row != none; row = side.links[row] {
			s.fresh, j.links = append(s.fresh, row), append(j.links, int32(device))
		}
	}
	for i := 0; i < len(side.vectors) && len(s.fresh) > 0; i++ {
		column.Append(j.stored.vectors[i], &side.vectors[i], s.fresh)
	}
	j.stored.n = len(s.fresh)
	return s.stale
}

// show makes the store hold n rows of other vectors, without copying them, until it is reset.
func (s *store) show(vectors []types.Vector, n int) {
	for i, v := range s.vectors {
		if i == len(s.spare) {
			s.spare = append(s.spare, *v)
		}
		column.Share(v, &vectors[i])
	}
	s.n = n
}
