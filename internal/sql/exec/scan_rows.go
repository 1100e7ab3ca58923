package exec

import (
	"cmp"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// rowScan's vectors share the memory of storage.
type rowScan struct {
	x      *execution
	node   *plan.RowScan
	filter *deviceFilter
	key    keyColumns
	fields []*field
	// columns are those of the fields and the key.
	columns scan.Columns
	keys    *rowKeys
	plants  operand
	// devices and ranges are what the current run reads. ranges is nil for all keys.
	devices []int32
	ranges  []scan.KeyRange
	picked  []int32
	visit   func(scan.Rows) bool
	next    sink
	err     error
}

type field struct {
	plan.Field
	out, patched types.Vector
}

func (b builder) rowScan(n *plan.RowScan) operator {
	s := &rowScan{x: b.x, node: n, filter: b.deviceFilter(n.Devices), key: keyColumns{replica: b.x.replica, set: n.Devices}}
	if s.columns = columnsRead(n); n.Plants != nil {
		s.plants = b.scalar(n.Plants)
	}
	s.keys, s.filter.retrier = b.rowKeys(n), b.retrier() && retrier(!n.Backward)
	s.visit = func(piece scan.Rows) bool {
		s.err = s.pushPiece(&piece)
		if s.err == nil {
			s.err = s.x.pace(len(piece.Device))
		}
		return s.err == nil
	}
	return s
}

// columnsRead returns the stored columns that a scan needs.
func columnsRead(n *plan.RowScan) (columns scan.Columns) {
	for _, position := range n.Key {
		columns |= scan.Column(position)
	}
	for _, f := range n.Fields {
		if f.Position == plan.ShapePosition {
			return scan.AllColumns
		}
		columns |= scan.Column(f.Position)
	}
	return columns
}

// read returns what the scan needs of some devices.
func (s *rowScan) read(devices []int32) scan.RowRead {
	read := scan.RowRead{Table: s.node.Table, Columns: s.columns, Devices: devices}
	if s.x.replica.cutoffs.of(s.node.Table) != catalog.NoCutoff {
		read.Columns |= scan.Column(catalog.ReceivedColumn)
	}
	return read
}

func (s *rowScan) column(c plan.Column) *types.Vector {
	for _, f := range s.fields {
		if f.Column.ID == c.ID {
			return &f.out
		}
	}
	for _, stored := range s.node.Fields {
		if stored.Column.ID == c.ID {
			f := &field{stored, *newVector(c.Type), *newVector(c.Type)}
			s.fields = append(s.fields, f)
			return &f.out
		}
	}
	return s.key.column(c)
}

func (s *rowScan) run(next sink) error {
	err := s.pushChosen(next)
	return cmp.Or(err, s.filter.failure)
}

func (s *rowScan) pushChosen(next sink) (err error) {
	s.devices, err = s.filter.devices(s.devicesWithRows)
	if err != nil || len(s.devices) == 0 {
		return err
	}
	s.next, s.err = next, nil
	visit := s.unexpired(s.visit)
	s.ranges = s.keys.find(s.x.replica.startOf(s.node).key)
	if s.ranges == nil && s.node.Backward {
		s.ranges = allKeys
	}
	if err := s.limitToPlants(); err != nil {
		return err
	}
	switch {
	case s.ranges == nil:
		err = s.x.replica.batch.ScanRows(s.read(s.devices), visit)
	case len(s.ranges) > 0:
		err = s.x.replica.batch.ScanKeys(s.read(s.devices), s.ranges, s.node.Backward, visit)
	}
	return cmp.Or(err, s.err)
}

// limitToPlants leaves other plants' rows unread, so that no condition can tell anything of them.
func (s *rowScan) limitToPlants() error {
	if s.node.Plants == nil {
		return nil
	}
	plants, err := s.plants.value()
	if err != nil || plants.IsNull() {
		return err
	}
	if s.ranges == nil {
		s.ranges = allKeys
	}
	s.ranges = rangesWithin(s.ranges, plants)
	return nil
}

// unexpired returns a visitor that shows visit only the rows that retention does not hide.
func (s *rowScan) unexpired(visit func(scan.Rows) bool) func(scan.Rows) bool {
	cutoff := s.x.replica.cutoffs.of(s.node.Table)
	if cutoff == catalog.NoCutoff {
		return visit
	}
	return func(piece scan.Rows) bool { return visitUnexpired(piece, cutoff, s.node.Backward, visit) }
}

func (s *rowScan) devicesWithRows(devices []int32) ([]int32, error) {
	var found [scan.MaxBatchDevices]bool
	var stopped error
	err := s.x.replica.batch.ScanKeys(s.read(devices), allKeys, false, s.unexpired(func(piece scan.Rows) bool {
		for _, device := range piece.Device {
			found[device] = true
		}
		stopped = s.x.pace(len(piece.Device))
		return stopped == nil
	}))
	return slices.DeleteFunc(slices.Clone(devices), func(device int32) bool { return !found[device] }), cmp.Or(err, stopped)
}

func (s *rowScan) pushPiece(piece *scan.Rows) error {
	first, last := s.devices[0], s.devices[len(s.devices)-1]
	from, to := 0, len(piece.Device)
	if len(s.devices) < len(s.x.replica.names) {
		from, _ = slices.BinarySearch(piece.Device, first)
		to, _ = slices.BinarySearch(piece.Device, last+1)
	}
	if s.node.Backward {
		return s.pushBackward(piece, from, to)
	}
	// Searching costs more than testing a few rows, but a page must not repeat any, and no filter above tests the plants.
	const rowsPerSearch = 128
	if s.x.replica.startOf(s.node).key == "" && (s.ranges == nil || s.node.Plants == nil && to-from < rowsPerSearch*len(s.ranges)*len(s.devices)) {
		return s.push(piece, from, to)
	}
	for _, device := range s.devices {
		next, _ := slices.BinarySearch(piece.Device, device)
		end, _ := slices.BinarySearch(piece.Device, device+1)
		for _, r := range s.ranges {
			start := s.keys.search(piece, next, end, r.From)
			next = s.keys.search(piece, start, end, r.End)
			if err := s.push(piece, start, next); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *rowScan) pushBackward(piece *scan.Rows, from, to int) error {
	const firstRows = 16
	for _, r := range slices.Backward(s.ranges) {
		to = s.keys.search(piece, from, to, r.End)
		for start, n := s.keys.search(piece, from, to, r.From), firstRows; to > start; n = min(2*n, batchRows) {
			end := to
			to = max(start, end-n)
			s.key.fill(piece.Device[to:end])
			for _, f := range s.fields {
				f.gather(piece, end-1, to-1, -1)
			}
			if err := s.next.push(rows{n: end - to}); err != nil {
				return err
			}
		}
	}
	return nil
}

// push pushes those of some rows that belong to the scan's devices.
func (s *rowScan) push(piece *scan.Rows, from, to int) error {
	err := s.pushOwned(piece, from, to)
	if from < to && s.x.replica.follows(s.node, err) {
		s.x.replica.next = position{key: string(s.keys.of(piece, to-1)) + scan.AfterKeys}
	}
	return err
}

func (s *rowScan) pushOwned(piece *scan.Rows, from, to int) error {
	if from == to {
		return nil
	}
	first, last := s.devices[0], s.devices[len(s.devices)-1]
	owners := piece.Device[from:to]
	s.key.fill(owners)
	for _, f := range s.fields {
		f.show(piece, from, to)
	}
	if int(last-first)+1 == len(s.devices) {
		return s.next.push(rows{n: len(owners)})
	}
	s.picked = s.picked[:0]
	wanted := s.devices
	for row, owner := range owners {
		for wanted[0] < owner {
			wanted = wanted[1:]
		}
		if wanted[0] == owner {
			s.picked = append(s.picked, int32(row))
		}
	}
	return pushAny(s.next, pick(s.picked))
}

// show makes f.out hold some rows of a piece.
func (f *field) show(piece *scan.Rows, from, to int) {
	stored := f.Position < len(piece.Columns)
	if stored && piece.Width == nil && piece.Columns[f.Position].Kind == f.out.Kind {
		f.out = piece.Columns[f.Position].Slice(from, to)
		return
	}
	f.gather(piece, from, to, 1)
}

// gather makes f.out a copy of the rows from one up to another, in the direction of step.
func (f *field) gather(piece *scan.Rows, from, to, step int) {
	column.Truncate(&f.patched)
	for row := from; row != to; row += step {
		switch {
		case f.Position < len(piece.Columns) && (piece.Width == nil || f.Position < int(piece.Width[row])):
			f.patched.Append(piece.Columns[f.Position].Get(row))
		case f.Position == plan.ShapePosition:
			f.patched.Append(shapeOf(piece, row))
		default:
			f.patched.Append(f.Missing)
		}
	}
	f.out = f.patched
}

// shapeOf returns a text with the kind of each value that a row has.
func shapeOf(piece *scan.Rows, row int) types.Value {
	kinds := make([]byte, len(piece.Columns))
	if piece.Width != nil {
		kinds = kinds[:piece.Width[row]]
	}
	for i := range kinds {
		kinds[i] = byte(piece.Columns[i].Get(row).Kind())
	}
	return types.NewText(string(kinds))
}
