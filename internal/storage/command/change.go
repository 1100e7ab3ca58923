package command

import (
	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Change is any command but an Append. Sending one twice is harmless.
type Change struct {
	Kind Kind
	// Request is for every kind but Insert, Barrier, DropTable and ForgetSensors. Commit, Decide
	// and Release go to the range that holds its anchor.
	Request Request
	// Mutations is for Commit, Insert and Prepare. A Resolve that has some ends only the
	// intents on their rows.
	Mutations []backend.Mutation
	// Decision is for Resolve, and is what a Decide proposes.
	Decision Decision
	// Limit, unless it is 0, is the most intents that a Decide or Resolve ends.
	Limit int
	// Span is for Resolve, Barrier, Fence and ForgetSensors, which are OutOfSpan unless the range covers it.
	Span keys.Span
	// Table is for DropTable, Fence and the kinds that forget.
	Table catalog.TableID
	// Before is for the kinds that forget.
	Before int64
	// Catalog is the version that admitted a Commit or Prepare, or that a Barrier asks for.
	Catalog uint64
	// Tables is for Barrier.
	Tables []catalog.TableID
	// Guard is for Commit and Decide.
	Guard Guard
}

// Encode appends the encoding of c to dst.
func (c *Change) Encode(dst []byte) []byte {
	dst = c.Guard.appendHead(dst, byte(c.Kind))
	dst = c.Decision.Append(c.Request.Append(dst))
	dst = keys.AppendSpan(dst, c.Span)
	dst = wire.AppendUint(wire.AppendUint(dst, c.Table), len(c.Mutations))
	for i := range c.Mutations {
		m := &c.Mutations[i]
		dst = wire.AppendBytes(wire.AppendBytes(wire.AppendUint(dst, m.Table), m.Device), m.RowKey)
		dst = appendRow(appendRow(dst, m.Old), m.New)
	}
	if c.Kind.hasTrailer() {
		dst = c.appendTrailer(dst)
	}
	if c.Kind.forgets() {
		dst = wire.AppendInt(dst, c.Before)
	}
	if c.Kind.hasCatalog() {
		dst = wire.AppendUint(wire.AppendUint(dst, c.Catalog), len(c.Tables))
		for _, table := range c.Tables {
			dst = wire.AppendUint(dst, table)
		}
	}
	return dst
}

// DecodeChange reads what Change.Encode wrote. The result shares no memory with it.
func DecodeChange(command []byte) (*Change, error) {
	kind, err := KindOf(command)
	if err != nil {
		return nil, err
	}
	_, guard, in := readHead(command)
	c := &Change{
		Guard:    guard,
		Kind:     kind,
		Request:  ReadRequest(&in),
		Decision: ReadDecision(&in),
		Span:     keys.ReadSpan(&in),
		Table:    catalog.TableID(in.Uint()),
	}
	c.Mutations = make([]backend.Mutation, in.Count())
	for i := range c.Mutations {
		c.Mutations[i] = backend.Mutation{
			Table:  catalog.TableID(in.Uint()),
			Device: keys.Key(in.Text()),
			RowKey: in.Text(),
			Old:    readRow(&in),
			New:    readRow(&in),
		}
	}
	if kind.hasTrailer() && in.Len() > 0 {
		c.readTrailer(&in)
	}
	if kind.forgets() {
		c.Before = in.Int()
	}
	if kind.hasCatalog() && in.Len() > 0 {
		c.Catalog = in.Uint()
		for range in.Count() {
			c.Tables = append(c.Tables, catalog.TableID(in.Uint()))
		}
	}
	return c, in.End()
}

func (k Kind) forgets() bool { return k == ForgetSensors || k == ForgetRejected }

func (k Kind) hasCatalog() bool {
	return k == Commit || k == Prepare || k == Barrier || k.SwitchesLogging()
}

func (k Kind) hasTrailer() bool { return k == Commit || k == Prepare || k == Decide || k == Resolve }

// The bits of a mutation's byte in the trailer.
const (
	flagMoves = 1 << iota
	flagBlind
	// flagLogged needs version.V7.
	flagLogged
)

// appendTrailer appends the fields that are zero in a command which ends before them.
func (c *Change) appendTrailer(dst []byte) []byte {
	dst = wire.AppendUint(dst, c.Limit)
	for i := range c.Mutations {
		m, flags := &c.Mutations[i], byte(0)
		if m.Moves {
			flags |= flagMoves
		}
		if m.Blind {
			flags |= flagBlind
		}
		if m.Logged {
			flags |= flagLogged
		}
		dst = append(wire.AppendUint(dst, m.Seen), flags)
	}
	return dst
}

func (c *Change) readTrailer(in *wire.Reader) {
	c.Limit = int(in.Uint())
	for i := range c.Mutations {
		m, seen, flags := &c.Mutations[i], topology.Stamp(in.Uint()), in.Byte()
		m.Seen, m.Moves, m.Blind, m.Logged = seen, flags&flagMoves != 0, flags&flagBlind != 0, flags&flagLogged != 0
		if flags&^(flagMoves|flagBlind|flagLogged) != 0 {
			in.Fail()
		}
	}
}
