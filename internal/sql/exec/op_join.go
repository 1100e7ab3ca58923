package exec

import (
	"cmp"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/sql/exec/column"
	"shoal/internal/sql/plan"
	"shoal/internal/values/types"
)

// none ends a chain of rows.
const none = -1

// join stores its right side, in chains of rows with equal keys, and streams its left
// side past them.
type join struct {
	x           *execution
	kind        plan.JoinKind
	left, right operator
	stored      store
	retrier
	// reusable says that the right side is the same throughout the run in epoch.
	reusable bool
	epoch    uint64

	leftKeys, rightKeys operands
	// table numbers the keys. It is nil if the only key is a device number, or if there
	// is none, which counts as 0.
	table   *column.Table
	held    account
	numbers []int32
	runs    column.Repeats
	runKeys []*types.Vector
	// chains may be shared with other queries. own is the memory in which the join builds its own.
	chains
	own chains

	devices *deviceJoin
	named   *namedDevices

	// leftPairs and rightPairs hold the columns of the pairs in leftRows and rightRows.
	// positions numbers the left rows within the current batch.
	leftPairs, rightPairs          copies
	leftRows, rightRows, positions []int32
	residual                       predicate
	leftMatched, rightMatched      []bool
	next                           sink
}

// chains links the stored rows that have equal keys.
type chains struct {
	rows int
	// heads holds the first stored row for each key's number, and links each row's next.
	// While the rows are being stored, links holds their numbers.
	heads, links []int32
	// repeats says that some chain has more than one row.
	repeats bool
}

// deviceJoin lets the side that runs first narrow the devices that the other reads.
type deviceJoin struct {
	// present marks the devices that the first side returned.
	present [scan.MaxBatchDevices]bool
	list    []int32
	// held is the left side, if it runs first.
	held *heldRows
	// fusion is nil unless the left side merges devices.
	fusion *fusion
	// shared is nil if each query must build its own right side.
	shared *sharedSide
	// side is the current batch's, if that is shared.
	side *builtSide
	// distinct is for numberRows.
	distinct *column.Table
}

func (b builder) join(n *plan.Join) operator {
	if n.Lateral {
		return b.lateralJoin(n)
	}
	if n = b.streamingCalls(n); b.loopsOver(n) {
		b.splits = true
		return b.lateralJoin(n)
	}
	j := &join{x: b.x, retrier: b.retrier(), kind: n.Kind, left: b.operator(n.Left), right: b.operator(n.Right), reusable: plan.NodeTraits(n.Right).Constant()}
	var leftKeys, rightKeys, residual []plan.Expr
	if n.Devices != nil {
		leftKeys, rightKeys, j.devices = []plan.Expr{n.Devices.Left}, []plan.Expr{n.Devices.Right}, &deviceJoin{}
		if n.Devices.Classifies {
			j.devices.fusion = b.fusion
			b.fusion.joins = append(b.fusion.joins, j)
		}
		if n.Devices.LeftFirst {
			j.devices.held = &heldRows{store: b.store(j.left), input: j.left}
			j.left = j.devices.held
			j.devices.held.numbers = j.left.column(n.Devices.Left)
		}
	}
	leftColumns, rightColumns := n.Left.Output(), n.Right.Output()
	for _, condition := range plan.Conjuncts(n.On) {
		if left, right, ok := plan.Equality(condition, leftColumns, rightColumns); ok {
			leftKeys, rightKeys = append(leftKeys, left), append(rightKeys, right)
		} else {
			residual = append(residual, condition)
		}
	}
	j.leftKeys, j.rightKeys = b.operands(leftKeys, j.left), b.operands(rightKeys, j.right)
	if len(leftKeys) > int(truth(n.Devices != nil)) {
		j.table = tableFor(rightKeys)
	} else if n.Devices != nil {
		j.devices.shared = newSharedSide(n)
	}
	if n.Devices == nil && j.reusable && j.needsMatch() {
		j.named = newNamedDevices(n.Left, leftKeys)
	}
	j.stored = b.store(j.right)
	j.leftPairs.from, j.rightPairs.from = j.left, &j.stored
	j.residual = b.predicate(plan.Conjoin(residual...), sources{&j.leftPairs, &j.rightPairs})
	return j
}

func (j *join) filtersLeft() bool { return j.kind == plan.SemiJoin || j.kind == plan.AntiJoin }

func (j *join) needsMatch() bool { return j.kind == plan.InnerJoin || j.kind == plan.SemiJoin }

func (j *join) column(c plan.Column) *types.Vector {
	if j.filtersLeft() {
		return j.left.column(c)
	}
	return sources{&j.leftPairs, &j.rightPairs}.column(c)
}

func (j *join) run(next sink) error {
	j.next = next
	if j.devices != nil {
		return j.runOnDevices()
	}
	if !j.reusable || j.epoch != j.x.epoch {
		if err := j.build(); err != nil {
			return err
		}
		j.epoch = j.x.epoch
	}
	if j.stored.n == 0 && j.needsMatch() {
		return nil
	}
	if j.named != nil {
		return j.runOnNamed()
	}
	if j.kind != plan.FullJoin {
		return j.left.run(j)
	}
	j.rightMatched = column.Extended(j.rightMatched[:0], j.stored.n, false)
	if err := j.left.run(j); err != nil {
		return err
	}
	return j.pushUnmatchedRight()
}

func (j *join) runOnDevices() error {
	d, replica := j.devices, j.x.replica
	if d.fusion != nil && d.fusion.draining {
		return j.left.run(j)
	}
	all := replica.devices
	defer func() { replica.devices = all }()
	if d.held != nil {
		if err := d.held.load(); err != nil || d.held.n == 0 {
			return err
		}
		d.mark(d.held.numbers.Ints)
		replica.devices = d.marked(all)
		if err := j.buildOnDevices(); err != nil {
			return err
		}
		return d.held.run(j)
	}
	if err := j.buildOnDevices(); err != nil {
		return err
	}
	// A scan that merges devices narrows them by itself.
	if j.needsMatch() && d.fusion == nil {
		replica.devices = j.matched(all)
		if len(replica.devices) == 0 {
			return nil
		}
	}
	return j.left.run(j)
}

// matched returns the devices for which the right side has rows.
func (j *join) matched(all []int32) []int32 {
	d := j.devices
	if j.table != nil {
		return d.marked(all)
	}
	list, heads, n := column.Resized(d.list, len(all)), j.heads, 0
	for _, device := range all {
		list[n] = device
		n += int(truth(heads[device] != none))
	}
	d.list = list[:n]
	return d.list
}

func (d *deviceJoin) mark(numbers []int64) {
	for _, number := range numbers {
		d.present[number] = true
	}
}

// marked returns the marked devices, and clears the marks.
func (d *deviceJoin) marked(all []int32) []int32 {
	d.list = d.list[:0]
	for _, device := range all {
		if d.present[device] {
			d.list = append(d.list, device)
		}
	}
	clear(d.present[:])
	return d.list
}

// joinBuild is a join as the sink of its right side.
type joinBuild join

func (j *join) build() error {
	j.startBuild()
	return j.finishBuild()
}

func (j *join) startBuild() {
	j.stored.reset()
	j.chains = chains{heads: j.own.heads, links: j.own.links[:0]}
}

// finishBuild adds the right side's rows to those that are stored, and links them all.
func (j *join) finishBuild() error {
	count := 1
	if j.table != nil {
		j.table.Reset()
	} else if j.devices != nil {
		count = len(j.x.replica.names)
	}
	if err := j.right.run((*joinBuild)(j)); err != nil {
		return err
	}
	if j.table != nil {
		count = j.table.Len()
	}
	j.heads = column.Extended(j.heads[:0], count, none)
	j.repeats = false
	for row, number := range slices.Backward(j.links) {
		j.repeats = j.repeats || j.heads[number] != none
		j.links[row], j.heads[number] = j.heads[number], int32(row)
	}
	j.rows, j.own = j.stored.n, j.chains
	if j.kind == plan.LeftJoin || j.kind == plan.FullJoin {
		// Unmatched left rows are paired with this one, which is in no chain.
		j.stored.appendNulls(1)
	}
	return nil
}

func (b *joinBuild) push(r rows) error {
	j := (*join)(b)
	keys, err := j.rightKeys.eval(r)
	if err != nil {
		return err
	}
	if j.devices != nil && j.table != nil && j.devices.held == nil && j.needsMatch() {
		j.devices.mark(keys[0].Ints)
	}
	if j.table == nil {
		j.links = append(j.links, j.plainNumbers(keys, r.n)...)
	} else {
		if err := j.x.paceKeys(keys...); err != nil {
			return err
		}
		j.links = append(j.links, j.table.Add(keys, r.n)...)
		if err := j.x.charge(&j.held, j.table.Footprint()); err != nil {
			return err
		}
	}
	return j.stored.push(r)
}

// plainNumbers numbers keys that need no table.
func (j *join) plainNumbers(keys []*types.Vector, n int) []int32 {
	if len(keys) == 0 {
		j.numbers = column.Extended(j.numbers[:0], n, 0)
	} else {
		j.numbers = narrow(j.numbers, keys[0].Ints)
	}
	return j.numbers
}

// firstMatches returns the first stored row with the key of each left row, or none.
func (j *join) firstMatches(r rows) ([]int32, error) {
	keys, err := j.leftKeys.eval(r)
	if err != nil {
		return nil, err
	}
	var matches []int32
	if j.table == nil {
		matches = j.plainNumbers(keys, r.n)
	} else {
		if err := j.x.paceKeys(keys...); err != nil {
			return nil, err
		}
		matches = j.find(keys, r.n)
	}
	for i, number := range matches {
		if number != column.Absent {
			matches[i] = j.heads[number]
		}
	}
	for _, key := range keys {
		for i, null := range key.Nulls {
			if null {
				matches[i] = none
			}
		}
	}
	return matches, nil
}

// find looks up each run of equal keys once.
func (j *join) find(keys []*types.Vector, n int) []int32 {
	if !j.runs.FindRuns(keys, n) {
		return j.table.Find(keys, n)
	}
	if j.runKeys == nil {
		j.runKeys = plan.Map(keys, func(key *types.Vector) *types.Vector { return &types.Vector{Kind: key.Kind} })
	}
	truncate(j.runKeys)
	appendAll(j.runKeys, keys, j.runs.Heads)
	j.numbers = j.numbers[:0]
	for i, number := range j.table.Find(j.runKeys, len(j.runs.Heads)) {
		j.numbers = column.Extended(j.numbers, int(j.runs.Ends[i]), number)
	}
	return j.numbers
}

func (j *join) push(r rows) error {
	matches, err := j.firstMatches(r)
	if err != nil {
		return j.retry(err, r, j.push)
	}
	j.leftRows, j.rightRows, j.positions = j.leftRows[:0], j.rightRows[:0], j.positions[:0]
	switch {
	case len(j.residual.conditions) > 0 && j.kind == plan.InnerJoin && !bool(j.retrier) && r.picked == nil && j.pairsEachOnce(matches):
		j.leftPairs.share()
		j.rightPairs.set(pick(matches))
		passed, err := j.residual.filter(r)
		if err = cmp.Or(err, j.x.pace(r.n)); err != nil {
			return err
		}
		return pushAny(j.next, passed)
	case len(j.residual.conditions) > 0 || j.kind == plan.FullJoin:
		return j.pushTested(r, matches)
	case j.filtersLeft():
		for i, match := range matches {
			if (match != none) == (j.kind == plan.SemiJoin) {
				j.leftRows = append(j.leftRows, r.at(i))
			}
		}
		return j.pushLeftRows(r)
	}
	if r.picked == nil && j.pairsEachOnce(matches) {
		j.leftPairs.share()
		j.rightPairs.set(pick(matches))
		return j.next.push(r)
	}
	for i, match := range matches {
		if match == none && j.kind == plan.LeftJoin {
			j.leftRows, j.rightRows = append(j.leftRows, r.at(i)), append(j.rightRows, int32(j.stored.n))
		}
		for ; match != none; match = j.links[match] {
			j.leftRows, j.rightRows = append(j.leftRows, r.at(i)), append(j.rightRows, match)
			if len(j.leftRows) >= batchRows {
				if err := j.pushPairs(); err != nil {
					return err
				}
			}
		}
	}
	return j.pushPairs()
}

// pairsEachOnce reports whether each left row is in exactly one pair, so that the left columns
// need no copying. If so it leaves the right half of each pair in matches.
func (j *join) pairsEachOnce(matches []int32) bool {
	if j.repeats || j.kind == plan.InnerJoin {
		return !j.repeats && !slices.Contains(matches, none)
	}
	for i, match := range matches {
		if match == none {
			match = int32(j.stored.n)
		}
		matches[i] = match
	}
	return true
}

func (j *join) pushLeftRows(r rows) error {
	if len(j.leftRows) == r.n {
		return j.next.push(r)
	}
	return pushAny(j.next, pick(j.leftRows))
}

// takePairs moves the listed pairs into the pair columns.
func (j *join) takePairs() (rows, error) {
	n := len(j.leftRows)
	if n > 0 {
		j.leftPairs.set(pick(j.leftRows))
		j.rightPairs.set(pick(j.rightRows))
	}
	j.leftRows, j.rightRows = j.leftRows[:0], j.rightRows[:0]
	return rows{n: n}, j.x.pace(n)
}

func (j *join) pushPairs() error {
	pairs, err := j.takePairs()
	if err != nil {
		return err
	}
	return pushAny(j.next, pairs)
}

// pushTested joins left rows when equal keys alone do not settle what is returned.
func (j *join) pushTested(r rows, matches []int32) error {
	j.leftMatched = column.Extended(j.leftMatched[:0], r.n, false)
	for i, match := range matches {
		for ; match != none && (!j.filtersLeft() || !j.leftMatched[i]); match = j.links[match] {
			j.leftRows, j.rightRows, j.positions = append(j.leftRows, r.at(i)), append(j.rightRows, match), append(j.positions, int32(i))
			if len(j.leftRows) >= batchRows {
				if err := j.testPairs(); err != nil {
					return err
				}
			}
		}
	}
	if err := j.testPairs(); err != nil || j.kind == plan.InnerJoin {
		return err
	}
	for i, matched := range j.leftMatched {
		if matched == (j.kind == plan.SemiJoin) {
			j.leftRows, j.rightRows = append(j.leftRows, r.at(i)), append(j.rightRows, int32(j.stored.n))
		}
	}
	if j.filtersLeft() {
		return j.pushLeftRows(r)
	}
	return j.pushPairs()
}

func (j *join) testPairs() error {
	positions, rightRows := j.positions, j.rightRows
	j.positions = j.positions[:0]
	pairs, err := j.takePairs()
	if err != nil {
		return err
	}
	return j.pushPassing(pairs, positions, rightRows)
}

// pushPassing tests some of the pairs that have been taken, whose positions and rightRows it is given.
func (j *join) pushPassing(taken rows, positions, rightRows []int32) error {
	pairs, err := j.residual.filter(taken)
	if err != nil {
		return j.retry(err, taken, func(r rows) error { return j.pushPassing(r, positions, rightRows) })
	}
	for i := range pairs.n {
		j.leftMatched[positions[pairs.at(i)]] = true
		if j.kind == plan.FullJoin {
			j.rightMatched[rightRows[pairs.at(i)]] = true
		}
	}
	if j.filtersLeft() {
		return nil
	}
	return pushAny(j.next, pairs)
}

func (j *join) pushUnmatchedRight() error {
	j.rightRows = j.rightRows[:0]
	for row, matched := range j.rightMatched {
		if !matched {
			j.rightRows = append(j.rightRows, int32(row))
		}
	}
	for part := range slices.Chunk(j.rightRows, batchRows) {
		j.leftPairs.truncate()
		j.leftPairs.appendNulls(len(part))
		j.rightPairs.set(pick(part))
		if err := j.next.push(rows{n: len(part)}); err != nil {
			return err
		}
	}
	return nil
}
