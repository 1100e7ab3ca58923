package storage

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/storage/disk"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// maxCheckedBytes bounds the stored rows that a command holds, and those that its conflicts report. Its own size says nothing of theirs.
const maxCheckedBytes = 8 << 20

// changer applies one command.Change.
type changer struct {
	*command.Change
	r      *Range
	stamp  topology.Stamp
	number uint64
	// stored is nil until a row is read, and is open until close. sealed holds what it may lack.
	// Both are opened again after rows have been written ahead, which aheadWrites counts.
	stored      *pebble.Iterator
	sealed      rows.Overlay
	aheadWrites uint32
	// arena holds the keys and chains that the command stores. key and chain are scratch space.
	arena      rows.Arena
	key, chain []byte
	pacer      cpu.Pacer
	// err is the first failure. Once it is set, what the changer does no longer matters.
	err error
}

func (r *Range) applyChange(stamp topology.Stamp, change *command.Change) (command.Result, error) {
	c := changer{Change: change, r: r, stamp: stamp, number: r.store.nextChange()}
	result := c.apply()
	c.close()
	r.appender.end()
	r.publish()
	return result, c.err
}

func (c *changer) close() {
	if c.stored != nil {
		c.note(c.stored.Close())
		c.stored = nil
	}
}

func status(s command.Status) command.Result { return command.Result{Status: s} }

func (c *changer) apply() command.Result {
	if slices.ContainsFunc(c.Mutations, func(m backend.Mutation) bool { return !group.IsDevice(m.Device) }) {
		return status(command.Failed)
	}
	switch c.Kind {
	case command.Insert:
		return c.insert()
	case command.Prepare:
		return c.prepare()
	case command.Resolve:
		if !c.r.span.Covers(c.Span) {
			return status(command.OutOfSpan)
		}
		c.settleRecord()
		c.liftFences()
		return c.resolveSome()
	case command.Barrier:
		return c.barrier()
	case command.Fence:
		return c.fence()
	case command.DropTable:
		c.r.noteFreed(freeing{c.Table, allTimes, c.stamp})
		c.r.dropTable(c.Table)
		return status(command.Done)
	case command.ForgetSensors, command.ForgetRejected:
		if !c.r.span.Covers(c.Span) {
			return status(command.OutOfSpan)
		}
		if c.Kind == command.ForgetRejected {
			c.forgetRejected()
		} else {
			c.r.noteFreed(freeing{c.Table, c.Before, c.stamp})
			c.note(c.r.forgetSensors(c.Table, c.Span, c.Before))
		}
		return status(command.Done)
	}
	if !c.r.span.Contains(c.Request.Anchor) {
		return status(command.OutOfSpan)
	}
	if !group.IsDevice(c.Request.Anchor) {
		return status(command.Failed)
	}
	switch recorded := c.recorded(); c.Kind {
	case command.Commit:
		return c.commit(recorded)
	case command.Decide:
		return c.decide(recorded)
	default:
		if recorded.Outcome == command.Committed {
			c.record(recorded, max(c.Request.Deadline, c.stamp))
		}
		return status(command.Done)
	}
}

func (c *changer) commit(recorded command.Decision) command.Result {
	switch recorded.Outcome {
	case command.Committed:
		return command.Result{Decision: recorded}
	case command.Aborted:
		return command.Result{Status: command.Decided, Decision: recorded}
	}
	chains, result := c.check()
	if result.Status != command.Done {
		return result
	}
	for i := range c.Mutations {
		m, chain := &c.Mutations[i], c.checked(chains, i)
		chain.Add(c.version(m))
		c.put(idOf(m), chain, c.stamp)
	}
	result.Decision = command.Decision{Outcome: command.Committed, Stamp: c.stamp}
	c.record(result.Decision, c.Request.Deadline)
	return result
}

func (c *changer) insert() (result command.Result) {
	if !c.inSpan() {
		return status(command.OutOfSpan)
	}
	chains := make([]rows.Chain, len(c.Mutations))
	for i := range c.Mutations {
		if blocked, fenced := c.fencedOut(c.Mutations[i].Table, c.Request.ID); fenced {
			return blocked
		}
		chains[i] = c.get(idOf(&c.Mutations[i]))
		if chains[i].Locked {
			return command.Result{Status: command.Blocked, Blocker: chains[i].Request}
		}
	}
	added := map[keyspace.RowID]bool{}
	for i := range c.Mutations {
		m := &c.Mutations[i]
		if chains[i].At(c.stamp) != nil || added[idOf(m)] {
			result.Skipped = append(result.Skipped, i)
			continue
		}
		added[idOf(m)] = true
		chains[i].Add(c.version(m))
		c.put(idOf(m), &chains[i], c.stamp)
	}
	return result
}

func (c *changer) prepare() command.Result {
	if c.r.span.Contains(c.Request.Anchor) {
		if recorded := c.recorded(); recorded.Outcome != command.Undecided {
			return command.Result{Status: command.Decided, Decision: recorded}
		}
	}
	chains, result := c.check()
	if result.Status != command.Done {
		return result
	}
	for i := range c.Mutations {
		m, chain := &c.Mutations[i], c.checked(chains, i)
		if chain.Locked {
			continue
		}
		chain.Locked, chain.Request, chain.Intent = true, c.Request, c.version(m)
		if kept, ok := c.put(idOf(m), chain, c.stamp); ok {
			c.r.intents.add(c.Request.ID, kept)
		}
	}
	return result
}

func (c *changer) decide(recorded command.Decision) (result command.Result) {
	if recorded.Outcome == command.Undecided && c.stamp > c.Request.Deadline {
		result.Status = command.Expired
	} else if result.Decision = recorded.After(c.Decision, c.stamp); result.Decision != recorded {
		c.record(result.Decision, result.Decision.Expiry(c.Request))
	}
	if !result.Decision.Outcome.Pending() {
		c.liftFences()
		c.resolve(result.Decision, c.r.intents.first(c.Request.ID, c.Limit))
	}
	return result
}

// barrier is raised even if it is Blocked, so that the intents in its way can only become fewer.
func (c *changer) barrier() command.Result {
	if !c.r.span.Covers(c.Span) {
		return status(command.OutOfSpan)
	}
	c.r.barrier = max(c.r.barrier, c.Catalog)
	if row, found := c.r.intents.firstOf(c.Tables); found {
		return command.Result{Status: command.Blocked, Blocker: c.get(row).Request}
	}
	return status(command.Done)
}

// settleRecord replaces a pending record with the decision of a Resolve.
func (c *changer) settleRecord() {
	if c.r.span.Contains(c.Request.Anchor) && c.recorded().Outcome.Pending() {
		c.record(c.Decision, c.Decision.Expiry(c.Request))
	}
}

// resolveSome ends the intents on the command's rows, or else the first of the request's.
func (c *changer) resolveSome() command.Result {
	if len(c.Mutations) > 0 {
		for i := range c.Mutations {
			c.resolve(c.Decision, []keyspace.RowID{idOf(&c.Mutations[i])})
		}
		return status(command.Done)
	}
	c.resolve(c.Decision, c.r.intents.first(c.Request.ID, c.Limit))
	if len(c.r.intents.first(c.Request.ID, 1)) > 0 {
		return status(command.Unfinished)
	}
	return status(command.Done)
}

// resolve ends the request's intents on some rows.
func (c *changer) resolve(decision command.Decision, ids []keyspace.RowID) {
	for _, id := range ids {
		if !c.r.intents.remove(c.Request.ID, id) {
			continue
		}
		if chain := c.get(id); chain.Locked {
			chain.Resolve(decision)
			if decision.Outcome == command.Committed && chain.Stamp() == decision.Stamp {
				c.guard(id.Table, &chain.Versions[len(chain.Versions)-1])
			}
			c.put(id, &chain, chain.Intent.Stamp)
		}
	}
}

// check says whether the request may change the mutations' rows, and returns the chains of the first ones.
func (c *changer) check() ([]rows.Chain, command.Result) {
	if c.stamp > c.Request.Deadline {
		return nil, status(command.Expired)
	}
	if !c.inSpan() {
		return nil, status(command.OutOfSpan)
	}
	if c.Catalog < c.r.barrier {
		return nil, status(command.Outdated)
	}
	var result command.Result
	chains, heldBytes, reportedBytes := make([]rows.Chain, 0, len(c.Mutations)), 0, 0
	for i := 0; i < len(c.Mutations) && reportedBytes < maxCheckedBytes; i++ {
		m := &c.Mutations[i]
		chain := c.get(idOf(m))
		if heldBytes < maxCheckedBytes {
			chains, heldBytes = append(chains, chain), heldBytes+chainBytes(&chain)
		}
		if slices.Contains(c.r.dropped, m.Table) {
			if blocked, fenced := c.fencedOut(m.Table, c.Request.ID); fenced {
				return nil, blocked
			}
			continue
		}
		if chain.Locked {
			if c.Kind == command.Prepare && chain.Request.ID.Commit() == c.Request.ID.Commit() {
				continue
			}
			return nil, command.Result{Status: command.Blocked, Blocker: chain.Request}
		}
		if blocked, fenced := c.fencedOut(m.Table, c.Request.ID); fenced {
			return nil, blocked
		}
		newest := c.decodeRow(chain.At(c.stamp))
		if !expects(m, newest, chain.Stamp()) {
			// A replica forgets moves as it forgets versions. That can change this answer, but no state.
			moved := m.Seen != 0 && (chain.Moved > closedWhenSeen(m) || closedWhenSeen(m) < c.r.oldest)
			result.Status = command.Conflicted
			conflict := backend.Conflict{Mutation: i, Newest: newest, Moved: moved}
			if newest != nil {
				// Replicas forget the stamp of a deletion at different moments.
				conflict.Stamp = chain.Stamp()
			}
			if m.Blind && newest != nil {
				conflict.Newest = []types.Value{}
			} else {
				reportedBytes += len(chain.At(c.stamp))
			}
			result.Conflicts = append(result.Conflicts, conflict)
		}
	}
	return chains, result
}

// checked returns a mutation's chain, which it loads again unless check has returned it.
func (c *changer) checked(chains []rows.Chain, mutation int) *rows.Chain {
	if mutation < len(chains) {
		return &chains[mutation]
	}
	return new(c.get(idOf(&c.Mutations[mutation])))
}

func chainBytes(chain *rows.Chain) int {
	size := len(chain.Intent.Row)
	for i := range chain.Versions {
		size += len(chain.Versions[i].Row)
	}
	return size
}

// closedWhenSeen returns a stamp up to which a mutation has seen every write. One that has values with
// its Seen may have it from a conflict, and later writes can then get the same stamp.
func closedWhenSeen(m *backend.Mutation) topology.Stamp {
	if len(m.Old) > 0 {
		return m.Seen - 1
	}
	return m.Seen
}

// expects reports whether a mutation may replace a row's newest version. The stamp of a deletion
// plays no part, since each replica prunes it in its own time.
func expects(m *backend.Mutation, newest []types.Value, stamp topology.Stamp) bool {
	switch {
	case newest == nil || m.Old == nil:
		return newest == nil && m.Old == nil
	case m.Seen != 0 && stamp > m.Seen:
		return false
	case m.Seen != 0 && len(m.Old) == 0:
		// A writer that does not know of a column must not drop it.
		return m.New == nil || len(m.New) >= len(newest)
	}
	return len(m.Old) >= len(newest) && slices.Equal(newest, m.Old[:len(newest)])
}

func (c *changer) inSpan() bool {
	return !slices.ContainsFunc(c.Mutations, func(m backend.Mutation) bool { return !c.r.span.Contains(m.Device) })
}

func idOf(m *backend.Mutation) keyspace.RowID {
	return keyspace.RowID{Table: m.Table, Device: m.Device, Key: m.RowKey}
}

func (c *changer) version(m *backend.Mutation) rows.Version {
	v := rows.Version{Stamp: c.stamp, Moves: m.Moves}
	if m.New != nil {
		v.Row = types.AppendRow(nil, m.New)
	}
	c.guard(m.Table, &v)
	return v
}

func (c *changer) decodeRow(encoded []byte) []types.Value {
	if encoded == nil {
		return nil
	}
	in := wire.NewReader(encoded)
	row := types.ReadRow(&in, []types.Value{})
	c.note(in.Err())
	return row
}

func recordID(request command.Request) keyspace.RowID {
	return keyspace.RowID{Table: keyspace.RequestTable, Device: request.Anchor, Key: string(request.ID[:])}
}

func decodeRecord(row []byte) command.Decision {
	in := wire.NewReader(row)
	return command.ReadDecision(&in)
}

// recorded returns the request's record.
func (c *changer) recorded() command.Decision {
	chain := c.get(recordID(c.Request))
	return decodeRecord(chain.At(c.stamp))
}

func (c *changer) record(decision command.Decision, expires topology.Stamp) {
	id := recordID(c.Request)
	chain := c.get(id)
	chain.Add(rows.Version{Stamp: c.stamp, Expires: expires, Row: decision.Append(nil)})
	c.put(id, &chain, c.stamp)
}

func (c *changer) note(err error) {
	if c.err == nil {
		c.err = err
	}
}

// get returns a row's newest chain.
func (c *changer) get(id keyspace.RowID) (chain rows.Chain) {
	c.pacer.Step()
	g := c.r.groups.Holding(id.Device)
	if g == nil || !slices.Contains(c.r.tables, id.Table) {
		return chain
	}
	key := c.diskKey(id, g.Shelf)
	if hasPacks(c.r.tables, id.Table) {
		c.note(c.r.unpackAround(key))
		c.r.limitRows()
	}
	c.note(chain.Decode(c.load(key)))
	return chain
}

// diskKey returns a key that is valid until the next call.
func (c *changer) diskKey(id keyspace.RowID, s keyspace.Shelf) []byte {
	c.key = id.AppendDiskKey(c.key[:0], s)
	return c.key
}

// load returns an encoded chain. A command's keys mostly rise, so one iterator finds them all
// several times sooner than a lookup for each.
func (c *changer) load(key []byte) []byte {
	if c.stored == nil || c.aheadWrites != c.r.ahead.writes {
		c.close()
		var err error
		c.sealed, c.aheadWrites = c.r.rows.Sealed(), c.r.ahead.writes
		if c.stored, err = c.r.store.db.NewIter(nil); err != nil {
			c.note(err)
			return nil
		}
	}
	if encoded, ok := c.r.rows.GetOver(c.sealed, string(key)); ok {
		return encoded
	}
	encoded, err := disk.Seek(c.stored, key)
	c.note(err)
	return encoded
}

// put replaces a row's chain, which differs from the old one at stamps from changed on.
// It returns id in the memory of the stored key, or false if the row's table was dropped.
func (c *changer) put(id keyspace.RowID, chain *rows.Chain, changed topology.Stamp) (kept keyspace.RowID, ok bool) {
	c.pacer.Step()
	a := c.r.appender
	if c.err != nil || !c.r.noteTable(id.Table) || !a.seek([]byte(id.Device)) {
		return keyspace.RowID{}, false
	}
	chain.Prune(c.r.horizon)
	if past, spilled := chain.Spill(); spilled && c.r.noteTable(keyspace.SpillTable) {
		c.r.rows.Set(string(id.SpilledAt(chain.Stamp()).DiskKey(a.group.Shelf)), past.Append(nil))
	}
	a.group.Occupied = false
	a.group.Rows.Changed(id.Table, a.device, len(a.group.Current().Names), changed, c.number)
	c.chain = chain.Append(c.chain[:0])
	key, encoded := c.arena.Keep(c.diskKey(id, a.group.Shelf), c.chain)
	c.r.rows.Set(key, encoded)
	c.r.limitRows()
	c.note(c.r.store.Err())
	names := key[keyspace.RowPrefixLength:]
	return keyspace.RowID{Table: id.Table, Device: keys.Key(names[:len(id.Device)]), Key: names[len(id.Device):]}, true
}
