package exec

import (
	"cmp"

	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

func newVector(t types.Type) *types.Vector { return &types.Vector{Kind: t.Kind()} }

// outputs is a fixed list of columns with a vector for each.
type outputs struct {
	columns []plan.Column
	vectors []*types.Vector
}

func newOutputs(columns []plan.Column) outputs {
	return outputs{columns, plan.Map(columns, func(c plan.Column) *types.Vector { return newVector(c.Type) })}
}

func (o *outputs) column(c plan.Column) *types.Vector {
	for i, own := range o.columns {
		if own.ID == c.ID {
			return o.vectors[i]
		}
	}
	return nil
}

func (o *outputs) add(c plan.Column) *types.Vector {
	o.columns, o.vectors = append(o.columns, c), append(o.vectors, newVector(c.Type))
	return o.vectors[len(o.vectors)-1]
}

func (o *outputs) truncate() { truncate(o.vectors) }

func truncate(vectors []*types.Vector) {
	for _, v := range vectors {
		column.Truncate(v)
	}
}

func footprint(vectors []*types.Vector) (bytes int) {
	for _, v := range vectors {
		bytes += column.Footprint(v)
	}
	return bytes
}

// copies has its own vector for each column of a source that is asked of it.
type copies struct {
	from source
	outputs
	// originals follows outputs.
	originals []*types.Vector
	// spare holds the copies' own memory while they share that of the originals.
	spare []types.Vector
}

// share makes the copies show all the rows of the source, until they are next truncated.
func (c *copies) share() {
	for i, v := range c.vectors {
		if i == len(c.spare) {
			c.spare = append(c.spare, *v)
		}
		column.Share(v, c.originals[i])
	}
}

func (c *copies) truncate() {
	for i := range c.spare {
		*c.vectors[i] = c.spare[i]
	}
	c.spare = c.spare[:0]
	truncate(c.vectors)
}

func (c *copies) column(wanted plan.Column) *types.Vector {
	if own := c.outputs.column(wanted); own != nil {
		return own
	}
	original := c.from.column(wanted)
	if original == nil {
		return nil
	}
	c.originals = append(c.originals, original)
	return c.add(wanted)
}

// append adds rows of the source to the copies.
func (c *copies) append(r rows) {
	for i, v := range c.vectors {
		column.Append(v, c.originals[i], r.picked)
	}
}

// set makes the copies hold just some rows of the source.
func (c *copies) set(r rows) {
	c.truncate()
	c.append(r)
}

// appendNulls adds n rows of NULLs.
func (c *copies) appendNulls(n int) {
	for _, v := range c.vectors {
		for range n {
			v.Append(types.Null())
		}
	}
}

// store holds all the rows of an input.
type store struct {
	x *execution
	copies
	n    int
	held account
}

func (b builder) store(from source) store { return store{x: b.x, copies: copies{from: from}} }

func (s *store) reset() {
	s.truncate()
	s.n = 0
}

func (s *store) push(r rows) error {
	s.append(r)
	s.n += r.n
	const bookkeeping = 8
	return s.x.charge(&s.held, footprint(s.vectors)+bookkeeping*s.n)
}

// sources is the columns of several sources.
type sources []source

func (s sources) column(c plan.Column) *types.Vector {
	for _, from := range s {
		if v := from.column(c); v != nil {
			return v
		}
	}
	return nil
}

func columnsOf(from source, columns []plan.Column) []*types.Vector {
	return plan.Map(columns, from.column)
}

// heldRows runs its input ahead of the time when the rows are pushed.
type heldRows struct {
	store
	pager
	input   operator
	numbers *types.Vector
}

func (h *heldRows) load() error {
	h.reset()
	return h.input.run(&h.store)
}

func (h *heldRows) run(next sink) error { return h.pushAll(h.x, h.n, next) }

// once holds the rows of an input that is the same each time in a run.
type once struct {
	heldRows
	epoch uint64
	// stops is the builder's. failure is then the error of the row after those that are held, or nil.
	stops   bool
	failure error
}

func (b builder) once(input operator) operator {
	return &once{heldRows: heldRows{store: b.store(input), input: input}, stops: b.stops}
}

func (o *once) run(next sink) error {
	if err := o.fill(); err != nil {
		return err
	}
	return cmp.Or(o.heldRows.run(next), o.failure)
}

func (o *once) fill() error {
	if o.epoch != o.x.epoch {
		err := o.load()
		if err != nil && (!o.stops || !isOfOneRow(err)) {
			return err
		}
		o.epoch, o.failure = o.x.epoch, err
	}
	return nil
}
