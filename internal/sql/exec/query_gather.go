package exec

import (
	"cmp"
	"hash/crc32"
	"math"
	"reflect"
	"slices"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// longWindow is the age of the oldest reading asked for, past which reading many
// devices is heavy work.
const longWindow = 2 * types.Hour

// pagesInFlight is about how many pages a read has in memory at once.
const pagesInFlight = 3

// A relation crosses the network as any number of batches, each a count of rows and
// then its columns. So the results of several replicas can simply be joined together.

// encoder appends the rows that it is pushed to out.
type encoder struct {
	x       *execution
	columns operands
	out     *[]byte
	held    account
}

func (b builder) encoder(n plan.Node, from source, out *[]byte) *encoder {
	return &encoder{x: b.x, columns: b.operands(plan.AsExprs(n.Output()), from), out: out}
}

func (e *encoder) push(r rows) error {
	columns, err := e.columns.eval(r)
	if err != nil {
		return err
	}
	bytes := 0
	for _, v := range columns {
		v.Unmeasure()
		bytes += column.Footprint(v)
	}
	if r.n > 1 && bytes > 2*pageBytes {
		// Rows can share long strings, which take memory only once they are written out.
		var scratch []int32
		if err := e.push(r.slice(0, r.n/2, &scratch)); err != nil {
			return err
		}
		return e.push(r.slice(r.n/2, r.n, &scratch))
	}
	if size := len(*e.out) + bytes; size >= 2*pageBytes {
		if err := e.x.charge(&e.held, size); err != nil {
			return err
		}
	}
	out := wire.AppendUint(*e.out, r.n)
	for _, v := range columns {
		out = column.Encode(out, v)
	}
	*e.out = out
	if len(out) < 2*pageBytes {
		return e.x.results.Resize(max(e.x.results.Bytes(), int64(len(out))))
	}
	return e.x.charge(&e.held, len(out))
}

// decoder pushes the rows that an encoder wrote.
type decoder struct {
	x *execution
	outputs
	// profile is set if the rows are those of a fragment that Measures.
	profile *fragmentProfile
}

// A count of no rows is followed by one of these.
const (
	remainderFollows byte = iota
	errorFollows
	workFollows
)

// decode stops at the end of the input, at a row's error, which it returns, or before a remainder, which it reports.
func (d *decoder) decode(r *wire.Reader, next sink) (interrupted bool, err error) {
	for r.Len() > 0 {
		n := int(uint32(r.Uint()))
		if n == 0 {
			switch follows := r.Byte(); {
			case follows == errorFollows:
				failure := sqlstate.Read(r)
				return false, cmp.Or[error](r.Err(), failure)
			case follows != workFollows || d.profile == nil:
				return true, r.Err()
			}
			if err := d.profile.add(r.Bytes()); err != nil {
				return false, err
			}
			continue
		}
		for _, v := range d.vectors {
			column.Decode(r, v, n)
		}
		if r.Err() != nil {
			break
		}
		if err := next.push(rows{n: n}); err != nil {
			return false, err
		}
		if err := d.x.pace(n); err != nil {
			return false, err
		}
	}
	return false, r.Err()
}

type shipped struct {
	decoder
	replica *replica
	index   int
}

func (b builder) shipped(n *plan.Shipped) operator {
	return &shipped{decoder{x: b.x, outputs: newOutputs(n.Columns)}, b.x.replica, n.Index}
}

func (s *shipped) run(next sink) error {
	r := wire.NewReader(s.replica.tables[s.index])
	_, err := s.decode(&r, next)
	return err
}

// gather is the receiving node's end of a fragment.
type gather struct {
	argsHeld, spansHeld account
	decoder
	node     *plan.Gather
	fragment []byte
	scanned  []catalog.TableID
	series   []*plan.Series
	rollups  []*plan.RollupScan
	args     operands
	tables   []operator
	encoders []*encoder
	boxes    *boxFinder
	since    operands
	union    *unionReads
	hash     uint32
	own      ownRead
	// arguments, the failures of some of those, and shipped are what the current run gives its fragment.
	arguments []types.Value
	failures  map[int]*sqlstate.Error
	shipped   [][]byte
	// values and encoded are scratch space.
	values  []types.Value
	encoded []byte
	consume func([]byte) error
	// read is that of the current run.
	read backend.Read
	next sink
	// asked and rounds are totals for EXPLAIN ANALYZE.
	asked  backend.ReadStats
	rounds int
}

func (b builder) gather(n *plan.Gather) operator {
	fragment := n.Fragment
	fragment.Stops, fragment.Measures = b.stops, b.measuresReplicas
	g := &gather{
		decoder: decoder{x: b.x, outputs: newOutputs(n.Output())}, node: n, fragment: fragment.Encode(), rollups: rollupsOf(n.Fragment),
		args: b.operands(n.Args, sources{}), tables: plan.Map(n.Tables, b.operator),
		boxes: b.boxFinder(n.Spans, deviceKeys), union: b.unionReads, shipped: make([][]byte, len(n.Tables)),
	}
	if fragment.Measures {
		g.profile = newFragmentProfile(fragment, b.profile)
		g.profile.gather = b.profile.of(n)
	}
	g.hash, g.own.gather = crc32.ChecksumIEEE(g.fragment), g
	g.own.volatile = plan.NodeTraits(n.Fragment.Root).Volatile
	for _, since := range n.Since {
		// Most are also arguments, and are then computed once.
		if i := slices.IndexFunc(n.Args, func(arg plan.Expr) bool { return reflect.DeepEqual(arg, since) }); i >= 0 && g.args.list[i].variation == perRun {
			g.since.list = append(g.since.list, g.args.list[i])
		} else {
			g.since.list = append(g.since.list, b.scalar(since))
		}
	}
	g.scanned, g.series = scansOf(n.Fragment)
	for i, table := range n.Tables {
		g.encoders = append(g.encoders, b.encoder(table, g.tables[i], &g.shipped[i]))
	}
	b.x.gathers = append(b.x.gathers, g)
	g.consume = g.consumePages
	return g
}

func (g *gather) run(next sink) (err error) {
	read := &g.read
	defer func() { g.read = backend.Read{Spans: read.Spans[:0]} }()
	*read = backend.Read{Spans: read.Spans[:0], Snapshot: g.x.env.Snapshot, Fragment: g.fragment, Hash: g.hash, Ordered: g.node.Ordered}
	if err := g.aim(read); err != nil || len(read.Spans) == 0 {
		return err
	}
	if err := g.computeArgs(); err != nil {
		return err
	}
	g.next, read.Frozen = next, g.frozenBuckets()
	small := len(read.Frozen) == 0 && g.own.suits()
	if small && g.x.env.Shares && g.own.repeats(read) {
		return g.own.pushRows()
	}
	if g.own.last.stamp = 0; small {
		read.Own = &g.own
	} else if read.Args, err = g.encodeArgs(); err != nil {
		return err
	}
	stats, err := g.ask(read, g.consume)
	g.rounds++
	g.asked.Ranges += stats.Ranges
	g.asked.Nodes = max(g.asked.Nodes, stats.Nodes)
	return err
}

// ask runs a read. The task works only while a page is being consumed.
func (g *gather) ask(read *backend.Read, consume func([]byte) error) (backend.ReadStats, error) {
	g.x.task.Pause()
	stats, err := g.x.env.Reader.Read(g.x.ctx, read, consume)
	if err == nil {
		err = g.x.yield()
	}
	return stats, err
}

// hold accounts for a page until letGo. A client that stops reading leaves it, and the replies
// behind it, in memory.
func (g *gather) hold(page []byte) error {
	if err := g.x.yield(); err != nil {
		return err
	}
	return g.x.results.Grow(pagesInFlight * int64(len(page)))
}

func (g *gather) letGo(page []byte) {
	g.x.task.Pause()
	_ = g.x.results.Grow(-pagesInFlight * int64(len(page))) // Shrinking cannot fail.
}

func (g *gather) consumePages(result []byte) error {
	if err := g.hold(result); err != nil {
		return err
	}
	defer g.letGo(result)
	for r := wire.NewReader(result); ; {
		if interrupted, err := g.decode(&r, g.next); err != nil || !interrupted {
			return err
		}
		if err := g.fetch(readRemainder(&r)); err != nil {
			return err
		}
	}
}

// fetch pushes the rest of a device's rows, a page at a time.
func (g *gather) fetch(rest remainder) error {
	for more := true; more; g.rounds++ {
		read := g.read
		read.Spans, read.Heavy = []keys.Span{keys.Point(rest.device)}, true
		read.Args, read.Own = append(rest.from.append(nil), g.encoded[1:]...), nil
		more = false
		_, err := g.ask(&read, func(result []byte) error {
			if err := g.hold(result); err != nil {
				return err
			}
			defer g.letGo(result)
			r := wire.NewReader(result)
			interrupted, err := g.decode(&r, g.next)
			if interrupted {
				rest, more = readRemainder(&r), true
			}
			return cmp.Or(err, r.Err())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// aim sets a read's spans and whether it is worth spreading.
func (g *gather) aim(read *backend.Read) error {
	if g.node.Global {
		read.Spans = []keys.Span{keys.Point(keys.Global)}
		return nil
	}
	boxes, err := g.boxes.find()
	if plants := g.x.env.Plants; plants != nil && err == nil {
		boxes, err = g.withinPlants(boxes, plants)
	}
	if err != nil {
		return err
	}
	if err := g.x.charge(&g.spansHeld, spanBytes(boxes)); err != nil {
		return err
	}
	var fixed int
	read.Spans, fixed = spansOf(read.Spans, boxes)
	if only := g.x.env.Only; only != nil && slices.Contains(g.scanned, only.Table) {
		read.Spans = only.within(read.Spans)
	}
	if len(read.Spans) == 0 && g.node.Fragment.Single {
		// A name is NULL, or not allowed. The fragment must still run, where it finds no device.
		read.Spans = []keys.Span{keys.Point(keys.FirstDevice)}
	}
	g.values, err = g.since.values(g.values[:0])
	for _, since := range g.values {
		if err == nil && !since.IsNull() && since.Int() > read.Snapshot.Now-math.MaxInt64/1000 && since.Int() < read.Snapshot.Now {
			read.Window = max(read.Window, time.Duration(read.Snapshot.Now-since.Int())*time.Microsecond)
		} else if len(g.rollups) > 0 && since == types.NewTimestamp(types.MinusInfinity) {
			// A roll-up is made for long history.
			read.Window = max(read.Window, 365*24*time.Hour)
		}
	}
	if fixed == plan.KeyParts {
		return nil
	}
	read.Heavy = fixed == 0 || slices.ContainsFunc(g.values, func(since types.Value) bool {
		return !since.IsNull() && since.Int() < read.Snapshot.Now-longWindow
	})
	return err
}

// computeArgs works out the parameters and the tables. The error of a parameter counts only if the fragment uses it.
func (g *gather) computeArgs() error {
	g.arguments, g.failures = g.arguments[:0], nil
	for i, arg := range g.args.list {
		value, err := arg.value()
		if g.arguments = append(g.arguments, value); err == nil {
			continue
		}
		failure := sqlstate.From(err)
		if !isOfItsArguments(failure) {
			return err
		}
		if g.failures == nil {
			g.failures = map[int]*sqlstate.Error{}
		}
		g.failures[i] = failure
	}
	for i, table := range g.tables {
		g.shipped[i] = g.shipped[i][:0]
		if err := table.run(g.encoders[i]); err != nil {
			return err
		}
	}
	return nil
}

// encodeArgs returns the position to start at (one byte, for the start), the functions' Env, the memory
// limit, the cutoffs, the parameters, each with its error if it has one, and the tables.
func (g *gather) encodeArgs() ([]byte, error) {
	g.encoded = wire.AppendUint(g.x.functions.Append(wire.AppendUint(g.encoded[:0], 0)), g.x.env.MemoryLimit)
	g.encoded = wire.AppendUint(appendCutoffs(appendFrozenTimes(g.encoded, g.rollups, g.x.env.Snapshot), g.scanned, &g.x.env.Snapshot), len(g.args.list))
	for i, value := range g.arguments {
		if len(g.encoded)+len(value.Text()) > maxPageBytes {
			return nil, errLargeArgs()
		}
		failure := g.failures[i]
		if g.encoded = wire.AppendBool(types.AppendArgument(g.encoded, value), failure != nil); failure != nil {
			g.encoded = wire.AppendBytes(wire.AppendBytes(g.encoded, failure.Code), failure.Message)
		}
	}
	for _, table := range g.shipped {
		g.encoded = wire.AppendBytes(g.encoded, table)
	}
	if len(g.encoded) > maxPageBytes {
		return nil, errLargeArgs()
	}
	if err := g.x.charge(&g.argsHeld, cap(g.encoded)); err != nil {
		return nil, err
	}
	return g.encoded, nil
}

func errLargeArgs() error {
	return sqlstate.Errorf(sqlstate.PastLimit, "query would send more than %d MiB of values and small tables to each replica", maxPageBytes>>20)
}
