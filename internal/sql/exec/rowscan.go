package exec

import (
	"slices"

	"shoal/internal/catalog"
	"shoal/internal/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/types"
)

// rowScan's vectors share the memory of storage.
type rowScan struct {
	x      *execution
	node   *plan.RowScan
	filter *deviceFilter
	key    keyColumns
	fields []*field
	// devices is what the current run reads.
	devices []int32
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
	s.visit = func(piece scan.Rows) bool {
		s.err = s.pushPiece(&piece)
		return s.err == nil
	}
	return s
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

func (s *rowScan) run(next sink) (err error) {
	if s.devices, err = s.filter.devices(); err != nil || len(s.devices) == 0 {
		return err
	}
	s.next, s.err = next, nil
	visit := s.visit
	if cutoff := s.x.replica.cutoffs.of(s.node.Table); cutoff != catalog.NoCutoff {
		visit = func(piece scan.Rows) bool { return visitUnexpired(piece, cutoff, s.visit) }
	}
	if err := s.x.replica.batch.ScanRows(s.node.Table, visit); err != nil {
		return err
	}
	return s.err
}

func (s *rowScan) pushPiece(piece *scan.Rows) error {
	first, last := s.devices[0], s.devices[len(s.devices)-1]
	from, to := 0, len(piece.Device)
	if len(s.devices) < len(s.x.replica.names) {
		from, _ = slices.BinarySearch(piece.Device, first)
		to, _ = slices.BinarySearch(piece.Device, last+1)
	}
	if from == to {
		return nil
	}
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
	column.Truncate(&f.patched)
	for row := from; row < to; row++ {
		if stored && (piece.Width == nil || f.Position < int(piece.Width[row])) {
			f.patched.Append(piece.Columns[f.Position].Get(row))
		} else {
			f.patched.Append(f.Missing)
		}
	}
	f.out = f.patched
}
