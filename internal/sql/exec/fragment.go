package exec

import (
	"context"
	"errors"
	"math"
	"sync"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/builtin"
	"shoal/internal/sql/feed"
	"shoal/internal/sql/plan"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// These bound the fragments that an Executor remembers, and their encoded size. Decoded, they take some tens of times more.
const maxFragments, maxFragmentBytes = 4096, 4 << 20

// Executor runs fragments at a replica. It implements scan.Executor.
type Executor struct {
	// Memory may be nil. It is set before the Executor is used.
	Memory *memory.Budget
	// LeastLine is the fewest devices that are read as a whole line. It too is set before the Executor is used.
	LeastLine int
	// Plain builds an operator for each node of a plan, which is slower. Tests compare step.go with that. It too is set before.
	Plain bool

	mu sync.RWMutex
	// fragments is keyed by the encoded form.
	fragments map[string]*fragment
	bytes     int
}

// DefaultLeastLine leaves out the lines that are quicker to read as a batch.
const DefaultLeastLine = 48

// fragment has a pool of idle fragmentTrees.
type fragment struct {
	plan plan.Fragment
	idle treePool[fragmentTree]
	// merger returns what newMerger does.
	merger func() *fragment
	// readsTotals is what the function of that name returns.
	readsTotals bool
}

// fragmentTree is the operators that run a fragment.
type fragmentTree struct {
	execution
	state     replica
	functions builtin.Env
	root      operator
	columns   []*types.Vector
	// scanned lists the tables that it reads.
	scanned []catalog.TableID
	rollups []*plan.RollupScan
	// visitSingle runs a Single fragment on its device's batch, and sets visited.
	visitSingle func(scan.Batch) error
	visited     bool
	// profile is nil unless the fragment Measures.
	profile *fragmentProfile
}

// NewExecutor returns an Executor.
func NewExecutor() *Executor {
	return &Executor{LeastLine: DefaultLeastLine, fragments: map[string]*fragment{}}
}

// Execute implements scan.Executor.
func (e *Executor) Execute(ctx context.Context, encoded, args []byte, views []scan.View, out []byte) (result []byte, resume keys.Key, err error) {
	defer recoverBug(&err)
	if feed.IsFragment(encoded) {
		result, err = feed.Execute(encoded, args, views, out)
		return result, keys.Max, err
	}
	f, err := e.lookup(encoded)
	if err != nil {
		return nil, keys.Max, err
	}
	return e.execute(ctx, f, args, views, nil, out)
}

// execute runs a fragment. If table is not nil, it takes the place of the shipped tables in args.
func (e *Executor) execute(ctx context.Context, f *fragment, args []byte, views []scan.View, table, out []byte) (result []byte, resume keys.Key, err error) {
	for devices := math.MaxInt; devices > 0; devices /= 2 {
		if result, resume, devices, err = e.fillPage(ctx, f, args, views, table, out, devices); !errors.Is(err, errPageTooLarge) {
			return result, resume, err
		}
	}
	return nil, keys.Max, sqlstate.Errorf(sqlstate.PastLimit, "one device gives this query more than %d MiB of rows; narrow the time window", maxPageBytes>>20)
}

// fillPage runs a fragment on at most so many devices, and says how many it came to.
func (e *Executor) fillPage(ctx context.Context, f *fragment, args []byte, views []scan.View, table, out []byte, mostDevices int) (result []byte, resume keys.Key, devices int, err error) {
	tree, err := e.takeTree(ctx, f, views)
	if err != nil {
		return nil, keys.Max, 0, err
	}
	state := &tree.state
	state.mostDevices, state.out, state.start = mostDevices, out, len(out)
	// Every page carries the arguments again, so it should be at least as large.
	state.full = len(out) + max(state.sizeFor(cpu.From(ctx)), len(args))
	err = tree.readArgs(ctx, args)
	if err == nil {
		if table != nil {
			state.tables = append(state.tables[:0], table)
		}
		scan.Narrow(views, tree)
		if err = tree.run(f.plan.Single); f.plan.Stops && isOfOneRow(err) {
			state.endWithError(err)
			err = nil
		}
	} else {
		tree.release()
	}
	if tree.profile != nil {
		state.out = tree.profile.putBefore(state.out, state.start)
	}
	result, resume, devices = state.out, state.resume, state.covered
	if len(views) > 0 && resume >= views[len(views)-1].Span().End {
		resume = keys.Max
	}
	f.putTree(tree)
	return result, resume, devices, err
}

// runOwn runs a fragment whose result needs no page.
func (e *Executor) runOwn(ctx context.Context, own *ownRead, views []scan.View) error {
	f := own.fragment
	tree, err := e.takeTree(ctx, f, views)
	if err != nil {
		return err
	}
	state := &tree.state
	state.mostDevices, state.full, state.taker, own.from = math.MaxInt, math.MaxInt, own, tree.columns
	own.give(ctx, tree)
	scan.Narrow(views, tree)
	if err = tree.run(f.plan.Single); err == nil && state.resume != keys.Max {
		err = errNotSmall
	}
	state.taker, own.from = nil, nil
	clear(tree.params)
	f.putTree(tree)
	return err
}

// takeTree returns a tree that is to run over views, and has yet to be given its arguments.
func (e *Executor) takeTree(ctx context.Context, f *fragment, views []scan.View) (tree *fragmentTree, err error) {
	user := cpu.From(ctx).User()
	tree = f.idle.get()
	if tree == nil || !tree.resume(e.Memory.Reserve(memory.Queries, user)) {
		if tree, err = newFragmentTree(ctx, e.Memory.Reserve(memory.Queries, user), f.plan, e.Plain); err != nil {
			return nil, err
		}
	}
	tree.warm(tree)
	tree.results = e.Memory.Reserve(memory.Results, user)
	state := &tree.state
	state.views, state.covered, state.leastLine, state.resume = views, 0, e.LeastLine, keys.Max
	return tree, nil
}

func (f *fragment) putTree(tree *fragmentTree) {
	state := &tree.state
	clear(state.tables)
	state.views, state.batch, state.out, tree.ctx, tree.task = nil, nil, nil, nil, nil
	f.idle.put(tree, &tree.meter)
}

func (e *Executor) lookup(encoded []byte) (*fragment, error) {
	e.mu.RLock()
	f := e.fragments[string(encoded)]
	e.mu.RUnlock()
	if f != nil {
		return f, nil
	}
	decoded, err := plan.DecodeFragment(encoded)
	if err != nil {
		return nil, err
	}
	f = &fragment{plan: decoded, readsTotals: readsTotals(decoded), merger: sync.OnceValue(func() *fragment { return newMerger(decoded) })}
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(encoded) > maxFragmentBytes/4 || e.fragments[string(encoded)] != nil {
		return f, nil
	}
	for evicted := range e.fragments {
		if len(e.fragments) < maxFragments && e.bytes+len(encoded) <= maxFragmentBytes {
			break
		}
		delete(e.fragments, evicted)
		e.bytes -= len(evicted)
	}
	e.fragments[string(encoded)] = f
	e.bytes += len(encoded)
	return f, nil
}

func newFragmentTree(ctx context.Context, held memory.Reservation, f plan.Fragment, plain bool) (*fragmentTree, error) {
	scanned, _ := scansOf(f)
	t := &fragmentTree{scanned: scanned, rollups: rollupsOf(f)}
	t.operators = held
	t.replica, t.functions.Meter = &t.state, &t.execution
	t.state.prepare(f)
	t.state.single = f.Single
	t.visitSingle = func(batch scan.Batch) error {
		t.state.enter(batch)
		if len(t.state.names) == 0 {
			return nil
		}
		t.visited = true
		err := t.root.run(&t.state.page)
		if errors.Is(err, errOverfull) {
			t.state.endWithin(t.state.key(0))
			return nil
		}
		return err
	}
	return t, t.build(ctx, held, func(b builder) {
		if b.stops, b.plain = f.Stops, plain; f.Measures {
			b.profile = profile{}
			t.profile = newFragmentProfile(f, b.profile)
		}
		t.root = b.operator(f.Root)
		t.columns = columnsOf(t.root, f.Root.Output())
		t.state.encoder = b.encoder(f.Root, t.root, &t.state.out)
		t.root = unrenamed(t.root)
	})
}

// readArgs reads what gather.encodeArgs wrote.
func (t *fragmentTree) readArgs(ctx context.Context, args []byte) error {
	r := wire.NewReader(args)
	t.state.from = readPosition(&r)
	if err := t.functions.Read(&r); err != nil {
		return err
	}
	t.begin(ctx, &t.functions, t.params[:0], int(r.Uint()))
	t.failures, t.state.cutoffs = nil, readCutoffs(&r, t.state.cutoffs[:0])
	for index := range r.Count() {
		t.params = append(t.params, types.ReadArgument(&r))
		if !r.Bool() {
			continue
		}
		if t.failures == nil {
			t.failures = map[int]error{}
		}
		t.failures[index] = &sqlstate.Error{Code: r.Text(), Message: r.Text()}
	}
	t.state.tables = t.state.tables[:0]
	for r.Len() > 0 {
		t.state.tables = append(t.state.tables, r.Bytes())
	}
	return r.Err()
}

func (t *fragmentTree) run(single bool) error {
	defer t.release()
	if err := t.chargeParts(); err != nil {
		return err
	}
	t.state.beginStep()
	if single {
		t.visited = false
		if err := t.state.batches(t.visitSingle); err != nil || t.visited {
			return err
		}
		t.state.names, t.state.devices, t.state.inDevice = nil, nil, false
	}
	return t.root.run(&t.state.page)
}
