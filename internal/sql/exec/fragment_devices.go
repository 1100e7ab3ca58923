package exec

import (
	"cmp"
	"errors"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// stepReadings is about how many readings an EachBatch lets its input see in one run.
const stepReadings = 1 << 15

// replica is the state of a fragment's run.
type replica struct {
	views []scan.View
	scans []*seriesScan
	// single says that the fragment reads one device.
	single bool
	// namesLines says that some expression is a device's line.
	namesLines bool
	// batch is the current batch, and names its devices. devices lists those that scans
	// may read, in order. If it is empty, batch may be nil.
	batch   scan.Batch
	names   []string
	devices []int32
	all     []int32
	// periodsOf is the scan of a roll-up whose periods are those of the batch.
	periodsOf *rollupScan
	// plant and line are those of the last batch.
	plant, line string
	// lines is empty unless classes pose as devices. It then has the line of each.
	lines []string
	// readings counts the rows that scans of readings have returned.
	readings int
	// covered counts the devices that the page has rows of, and mostDevices limits that.
	covered, mostDevices int
	// leastLine is that of the Executor.
	leastLine int
	// tables holds the encoded rows of the Shipped nodes.
	tables  [][]byte
	cutoffs cutoffs
	page
}

var allDevices = column.Sequence(nil, scan.MaxBatchDevices)

func (r *replica) enter(batch scan.Batch) {
	r.batch, r.names, r.periodsOf = batch, batch.Devices(), nil
	r.plant, r.line = batch.Line()
	r.all = allDevices[:len(r.names):len(r.names)]
	r.devices, r.inDevice = r.all, true
}

func (r *replica) key(device int32) keys.Key {
	if r.views[0].Span().Contains(keys.Global) {
		return keys.Global
	}
	return keys.Device(r.plant, r.line, r.names[device])
}

func (r *replica) batches(visit func(scan.Batch) error) error {
	for _, view := range r.views {
		if err := view.Batches(visit); err != nil {
			return err
		}
	}
	return nil
}

// eachBatch runs its input for a step of devices at a time. Where a device can yield
// any number of rows, steps start small and follow what the last one yielded.
type eachBatch struct {
	operator
	x               *execution
	firstStep, step int
	// memoryBound is 0 until the first step has run.
	memoryBound int
	visit       func(scan.Batch) error
	next        sink
	done        stop
	// fusion is nil unless the scan merges devices.
	fusion *fusion
}

func (b builder) eachBatch(n *plan.EachBatch) operator {
	b.fusion = &fusion{x: b.x}
	e := &eachBatch{operator: b.operator(n.Input), x: b.x, firstStep: scan.MaxBatchDevices}
	if b.fusion.scan != nil {
		e.fusion = b.fusion
	}
	e.visit = e.runBatch
	plan.Visitor{Node: func(n plan.Node) {
		summary, _ := n.(*plan.SummaryScan)
		if _, raw := n.(*plan.ReadingScan); raw || summary != nil && len(summary.Roundings) > 0 && !summary.MergesDevices {
			e.firstStep = 1
		}
	}}.WalkNode(n.Input)
	return e
}

func (e *eachBatch) run(next sink) error {
	e.next, e.step, e.memoryBound = next, e.firstStep, 0
	if e.fusion != nil {
		e.fusion.reset()
	}
	if err := e.done.catch(e.x.replica.batches(e.visit)); err != nil {
		return err
	}
	return e.fusion.drain(e.operator, next)
}

func (e *eachBatch) runBatch(batch scan.Batch) error {
	r := e.x.replica
	if plant, line := batch.Line(); e.fusion != nil && (plant != r.plant || line != r.line && e.fusion.showsLine()) {
		if err := e.fusion.drain(e.operator, e.next); err != nil {
			return err
		}
	}
	r.enter(batch)
	for rest := r.all; len(rest) > 0; {
		if r.covered >= r.mostDevices || e.memoryBound > 0 && (len(r.out) >= r.full || e.x.held >= e.memoryBound) {
			r.resume = r.key(rest[0])
			return &e.done
		}
		if err := e.x.pace(0); err != nil {
			return err
		}
		if len(rest) == len(r.all) {
			if done, err := e.readLine(batch); done || err != nil {
				e.memoryBound = cmp.Or(e.memoryBound, 2*e.x.held+pageMemoryBytes)
				return err
			}
		}
		n, mark := min(e.step, len(rest), r.mostDevices-r.covered), len(r.out)
		r.covered += n
		r.devices, r.readings = rest[:n], 0
		r.beginStep()
		switch err := e.operator.run(e.next); {
		case errors.Is(err, errOverfull) && n > 1:
			r.out, e.step, r.covered = r.out[:mark], 1, r.covered-n
			continue
		case errors.Is(err, errOverfull):
			r.endWithin(r.key(rest[0]))
			return &e.done
		case err != nil:
			return err
		}
		rest = rest[n:]
		e.memoryBound = cmp.Or(e.memoryBound, 2*e.x.held+pageMemoryBytes)
		e.step = min(max(n*stepReadings/max(r.readings, 1), 1), 2*e.step, scan.MaxBatchDevices)
	}
	return nil
}

// keyColumns computes the key columns and the device number that are asked of a scan.
type keyColumns struct {
	replica *replica
	set     plan.DeviceSet
	names   [plan.KeyParts]*types.Vector
	number  *types.Vector
	// mixesLines says that the line's column has several names.
	mixesLines bool
}

func (k *keyColumns) column(c plan.Column) *types.Vector {
	slot := &k.number
	if part := slices.IndexFunc(k.set.Key[:], func(key plan.Column) bool { return key.ID == c.ID }); part >= 0 {
		slot = &k.names[part]
	} else if c.ID != k.set.Number.ID {
		return nil
	}
	if *slot == nil {
		*slot = newVector(c.Type)
	}
	return *slot
}

// fill gives the columns a row for each of the devices.
func (k *keyColumns) fill(devices []int32) {
	if k.number != nil {
		k.number.Ints = widen(k.number.Ints, devices)
	}
	k.fillLine(len(devices))
	if v := k.names[plan.LinePart]; v != nil && len(k.replica.lines) > 0 {
		pickNames(v, k.replica.lines, devices)
		k.mixesLines = true
	}
	if v := k.names[plan.DevicePart]; v != nil {
		pickNames(v, k.replica.names, devices)
	}
}

func pickNames(v *types.Vector, names []string, devices []int32) {
	v.Strings = column.Resized(v.Strings, len(devices))
	for i, device := range devices {
		v.Strings[i] = names[device]
	}
}

// fillSorted is fill for a list in which each device's rows come together, in order.
func (k *keyColumns) fillSorted(devices []int32) {
	const fewRows = 64
	name := k.names[plan.DevicePart]
	if len(devices) < fewRows || int(devices[len(devices)-1]-devices[0]) > len(devices)/fewRows {
		k.fill(devices)
		return
	}
	k.fillLine(len(devices))
	for from, to := 0, 0; from < len(devices); from = to {
		to, _ = slices.BinarySearch(devices, devices[from]+1)
		if k.number != nil {
			k.number.Ints = column.Extended(k.number.Ints[:from], to, int64(devices[from]))
		}
		if name != nil {
			name.Strings = column.Extended(name.Strings[:from], to, k.replica.names[devices[from]])
		}
	}
}

func (k *keyColumns) fillLine(n int) {
	if v := k.names[plan.PlantPart]; v != nil {
		repeat(v, k.replica.plant, n)
	}
	if v := k.names[plan.LinePart]; v != nil {
		if k.mixesLines {
			v.Strings, k.mixesLines = v.Strings[:0], false
		}
		repeat(v, k.replica.line, n)
	}
}

// repeat makes v, which only repeat changes, n copies of a name.
func repeat(v *types.Vector, name string, n int) {
	if len(v.Strings) > 0 && v.Strings[0] != name {
		v.Strings = v.Strings[:0]
	}
	v.Strings = column.Extended(v.Strings, n, name)[:n]
}

// keyName evaluates a plan.KeyName.
type keyName struct {
	number  operand
	part    int
	key     keyColumns
	devices []int32
	out     types.Vector
}

func (k *keyName) eval(r rows) (*types.Vector, error) {
	numbers, err := k.number.eval(r)
	if err != nil {
		return nil, err
	}
	k.devices = narrow(k.devices, numbers.Ints)
	k.out.Kind, k.key.names[k.part] = types.KindText, &k.out
	k.key.fill(k.devices)
	return &k.out, nil
}

func narrow(dst []int32, from []int64) []int32 {
	dst = column.Resized(dst, len(from))
	for i, value := range from {
		dst[i] = int32(value)
	}
	return dst
}
