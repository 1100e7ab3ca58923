package exec

import (
	"slices"
	"sort"
	"strings"

	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// deviceFilter chooses the devices that a scan reads.
type deviceFilter struct {
	// retrier is set by a scan that raises failure.
	retrier    retrier
	candidates keyColumns
	// onLine has the conditions that hold for all of a batch's devices or for none.
	onLine, where predicate
	// testsLine says that onLine can tell a plant's lines apart.
	testsLine bool
	// shared stands for where. It is nil unless that depends only on the names and on parameters, and does not just pick a few.
	shared *planKey
	// bounds or listed, if there are any, say all that where does. Names are in order, so they can be searched for.
	bounds []bound
	listed operands
	values []types.Value
	named  namedDevices
	x      *execution
	only   operand
	one    [1]int32
	chosen []int32
	// failure is the error of the device after the chosen ones, which the scan raises once it has pushed their rows.
	failure error
}

func (b builder) deviceFilter(set plan.DeviceSet) *deviceFilter {
	f := &deviceFilter{x: b.x, candidates: keyColumns{replica: b.x.replica, set: set}}
	var onLine, onDevice plan.Expr
	for _, condition := range plan.Conjuncts(set.Where) {
		if onDevice == nil && !plan.ExprTraits(condition).Uses(set.Key[plan.DevicePart]) {
			onLine = plan.Conjoin(onLine, condition)
		} else {
			onDevice = plan.Conjoin(onDevice, condition)
		}
	}
	f.onLine, f.where = b.predicate(onLine, &f.candidates), b.predicate(onDevice, &f.candidates)
	f.testsLine = onLine != nil && plan.ExprTraits(onLine).Uses(set.Key[plan.LinePart])
	key, pure := &planKey{node: f}, true
	plan.Visitor{Expr: func(e plan.Expr) {
		c, isColumn := e.(plan.Column)
		pure = pure && key.admit(e) && (!isColumn || plan.Has(set.Key[:], c.ID))
	}}.WalkExpr(onDevice)
	name, conditions := plan.Expr(set.Key[plan.DevicePart]), plan.Conjuncts(onDevice)
	for _, condition := range conditions {
		if test, ok := condition.(*plan.Compare); ok && test.Op != plan.NotEqual && test.Op < plan.Distinct && test.Left == name && !varies(test.Right) {
			f.bounds = append(f.bounds, bound{accepts: comparisonOf(test.Op), value: b.scalar(test.Right)})
		}
	}
	if len(f.bounds) < len(conditions) {
		f.bounds = nil
	}
	const longestList = 256
	if in, ok := onDevice.(*plan.In); ok && in.Arg == name && len(in.List) <= longestList && !slices.ContainsFunc(in.List, varies) {
		f.listed = b.operands(in.List, sources{})
	}
	if pure && len(f.bounds)+len(f.listed.list) == 0 {
		f.shared = key
	}
	if set.Only != nil {
		f.only = b.scalar(set.Only)
	}
	return f
}

func varies(e plan.Expr) bool {
	traits := plan.ExprTraits(e)
	return !traits.Constant() || traits.HasSubquery
}

// devices returns those that the conditions allow. A batch also has the devices of other tables, and
// of rows that are gone. A condition may fail only on those that present keeps, which is slow to find out.
func (f *deviceFilter) devices(present func([]int32) ([]int32, error)) ([]int32, error) {
	devices := f.candidates.replica.devices
	f.failure = nil
	if f.only.evaluator != nil {
		number, err := f.only.value()
		if err != nil {
			return nil, err
		}
		f.one[0] = int32(number.Int())
		devices = f.one[:]
	}
	if chosen, err := f.choose(devices); err == nil {
		return chosen, nil
	}
	devices, err := present(devices)
	if err != nil {
		return nil, err
	}
	chosen, err := f.choose(devices)
	if !bool(f.retrier) || !isOfOneRow(err) {
		return chosen, err
	}
	chosen = nil
	for i := range devices {
		one, err := f.choose(devices[i : i+1])
		if f.failure = err; err != nil {
			break
		}
		chosen = append(chosen, one...)
	}
	return chosen, nil
}

// allowsLine tests the conditions that are the same for all of some devices.
func (f *deviceFilter) allowsLine(devices []int32) (bool, error) {
	if len(f.onLine.conditions) == 0 || len(devices) == 0 {
		return true, nil
	}
	f.candidates.fill(devices[:1])
	kept, err := f.onLine.filter(rows{n: 1})
	return kept.n > 0, err
}

func (f *deviceFilter) choose(devices []int32) ([]int32, error) {
	if allowed, err := f.allowsLine(devices); !allowed {
		return nil, err
	}
	if len(f.where.conditions) == 0 || len(devices) == 0 {
		return devices, nil
	}
	if chosen, ok := f.search(devices); ok {
		return chosen, nil
	}
	f.candidates.fill(devices)
	kept, err := f.where.filter(rows{n: len(devices)})
	if err != nil || kept.n == len(devices) {
		return devices, err
	}
	f.chosen = gatherInts(f.chosen[:0], devices, kept.picked)
	return f.chosen, nil
}

// search is choose without a test of each name. It leaves any error to that.
func (f *deviceFilter) search(devices []int32) (chosen []int32, ok bool) {
	names, d := f.x.replica.names, &f.named
	if len(f.listed.list) > 0 && d.epoch != f.x.epoch {
		var err error
		if f.values, err = f.listed.values(f.values[:0]); err != nil {
			return nil, false
		}
		d.epoch, d.names = f.x.epoch, d.names[:0]
		for _, value := range slices.DeleteFunc(f.values, types.Value.IsNull) {
			d.names = append(d.names, value.Text())
		}
		slices.Sort(d.names)
	}
	if len(f.listed.list) > 0 {
		return d.among(names, devices), true
	}
	for _, edge := range f.bounds {
		value, err := edge.value.value()
		if err != nil || value.IsNull() {
			return nil, false
		}
		// Most batches lie wholly on one side.
		first, found := 0, false
		if n := len(devices); n > 0 && value.Text() > names[devices[n-1]] {
			first = n
		} else if n > 0 && value.Text() >= names[devices[0]] {
			first, found = sort.Find(n, func(i int) int { return strings.Compare(value.Text(), names[devices[i]]) })
		}
		end := first + int(truth(found))
		if !edge.accepts.Holds(0) {
			first, end = end, first
		}
		if !edge.accepts.Holds(1) {
			devices = devices[:end]
		}
		if !edge.accepts.Holds(-1) {
			devices = devices[first:]
		}
	}
	return devices, len(f.bounds) > 0
}
