package rowtxn

import (
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/changelog"
	"shoal/internal/storage/command"
	"shoal/internal/storage/group"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// MaxCheckedBytes bounds the stored rows that a command holds, and those that its conflicts report. Its own size says nothing of theirs.
const MaxCheckedBytes = 8 << 20

// changer applies one command.Change.
type changer struct {
	*command.Change
	Range
	// recordChain is that of the request's record, once recorded has been called.
	recordChain rows.Chain
}

// Apply applies any Change but those that drop or forget.
func (r Range) Apply(change *command.Change) command.Result {
	return (&changer{Change: change, Range: r}).apply()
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
		if !c.Range.Span.Covers(c.Change.Span) {
			return status(command.OutOfSpan)
		}
		c.settleRecord()
		c.liftFences()
		return c.resolveSome()
	case command.Barrier:
		return c.barrier()
	case command.Fence:
		return c.fence()
	}
	if !c.Range.Span.Contains(c.Request.Anchor) {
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
			c.record(recorded, max(c.Request.Deadline, c.Stamp))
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
		v := c.version(m)
		if m.Logged {
			// A deletion that has been pruned is not of this stamp.
			c.logEntry(idOf(m), c.Stamp, changelog.Entry{Old: chain.At(c.Stamp), New: v.Row}, chain.Stamp() == c.Stamp)
		}
		chain.Add(v)
		c.Put(idOf(m), chain, c.Stamp)
	}
	result.Decision = command.Decision{Outcome: command.Committed, Stamp: c.Stamp}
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
		chains[i] = c.Get(idOf(&c.Mutations[i]))
		if chains[i].Locked {
			return command.Result{Status: command.Blocked, Blocker: chains[i].Request}
		}
	}
	added := map[keyspace.RowID]bool{}
	for i := range c.Mutations {
		m := &c.Mutations[i]
		if chains[i].At(c.Stamp) != nil || added[idOf(m)] {
			result.Skipped = append(result.Skipped, i)
			continue
		}
		added[idOf(m)] = true
		chains[i].Add(c.version(m))
		c.Put(idOf(m), &chains[i], c.Stamp)
	}
	return result
}

func (c *changer) prepare() command.Result {
	if c.Range.Span.Contains(c.Request.Anchor) {
		if recorded := c.recorded(); recorded.Outcome != command.Undecided {
			return command.Result{Status: command.Decided, Decision: recorded}
		}
	}
	chains, result := c.check()
	if result.Status != command.Done {
		return result
	}
	// The index outlasts the command and the unsaved rows, and must hold on to neither.
	var names rows.Arena
	for i := range c.Mutations {
		m, chain := &c.Mutations[i], c.checked(chains, i)
		if chain.Locked {
			continue
		}
		chain.Locked, chain.Request, chain.Intent = true, c.Request, c.version(m)
		if m.Logged {
			c.logIntent(idOf(m), chain)
		}
		if c.Put(idOf(m), chain, c.Stamp) {
			c.Intents.Add(c.Request.ID, keyspace.RowID{Table: m.Table, Device: keys.Key(names.KeepText(string(m.Device))), Key: names.KeepText(m.RowKey)})
		}
	}
	return result
}

func (c *changer) decide(recorded command.Decision) (result command.Result) {
	if recorded.Outcome == command.Undecided && c.Guard.IsPast(c.Stamp) {
		c.Decision = command.Decision{Outcome: command.Aborted}
	}
	if recorded.Outcome == command.Undecided && c.Stamp > c.Request.Deadline {
		result.Status = command.Expired
	} else if result.Decision = recorded.After(c.Decision, c.Stamp); result.Decision != recorded {
		c.record(result.Decision, result.Decision.Expiry(c.Request))
	}
	if !result.Decision.Outcome.Pending() {
		c.liftFences()
		c.resolve(result.Decision, c.Intents.First(c.Request.ID, c.Limit))
	}
	return result
}

// barrier is raised even if it is Blocked, so that the intents in its way can only become fewer.
func (c *changer) barrier() command.Result {
	if !c.Range.Span.Covers(c.Change.Span) {
		return status(command.OutOfSpan)
	}
	c.Gate.Raise(c.Catalog)
	if row, found := c.Intents.firstOf(c.Tables); found {
		return command.Result{Status: command.Blocked, Blocker: c.Get(row).Request}
	}
	return status(command.Done)
}

// settleRecord replaces a pending record with the decision of a Resolve.
func (c *changer) settleRecord() {
	if c.Range.Span.Contains(c.Request.Anchor) && c.recorded().Outcome.Pending() {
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
	c.resolve(c.Decision, c.Intents.First(c.Request.ID, c.Limit))
	if len(c.Intents.First(c.Request.ID, 1)) > 0 {
		return status(command.Unfinished)
	}
	return status(command.Done)
}

// resolve ends the request's intents on some rows.
func (c *changer) resolve(decision command.Decision, ids []keyspace.RowID) {
	for _, id := range ids {
		if !c.Intents.remove(c.Request.ID, id) {
			continue
		}
		if chain := c.Get(id); chain.Locked {
			chain.Resolve(decision)
			if decision.Outcome == command.Committed && chain.Stamp() == decision.Stamp {
				c.guard(id.Table, &chain.Versions[len(chain.Versions)-1])
			}
			c.Put(id, &chain, chain.Intent.Stamp)
			c.logOutcome(id, decision)
		}
	}
}

// check says whether the request may change the mutations' rows, and returns the chains of the first ones.
func (c *changer) check() ([]rows.Chain, command.Result) {
	if c.Stamp > c.Request.Deadline || c.Guard.IsPast(c.Stamp) {
		return nil, status(command.Expired)
	}
	if !c.inSpan() {
		return nil, status(command.OutOfSpan)
	}
	if !c.Gate.Admits(c.Catalog) {
		return nil, status(command.Outdated)
	}
	var result command.Result
	chains, heldBytes, reportedBytes := make([]rows.Chain, 0, len(c.Mutations)), 0, 0
	for i := 0; i < len(c.Mutations) && reportedBytes < MaxCheckedBytes; i++ {
		m := &c.Mutations[i]
		chain := c.Get(idOf(m))
		if heldBytes < MaxCheckedBytes {
			chains, heldBytes = append(chains, chain), heldBytes+chainBytes(&chain)
		}
		if c.Dropped(m.Table) {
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
		newest := decodeRow(c.Rows, chain.At(c.Stamp))
		if !expects(m, newest, chain.Stamp()) {
			// A replica forgets moves as it forgets versions. That can change this answer, but no state.
			moved := m.Seen != 0 && (chain.Moved > closedWhenSeen(m) || closedWhenSeen(m) < c.Oldest)
			result.Status = command.Conflicted
			conflict := backend.Conflict{Mutation: i, Newest: newest, Moved: moved}
			if newest != nil {
				// Replicas forget the stamp of a deletion at different moments.
				conflict.Stamp = chain.Stamp()
			}
			if m.Blind && newest != nil {
				conflict.Newest = []types.Value{}
			} else {
				reportedBytes += len(chain.At(c.Stamp))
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
	return new(c.Get(idOf(&c.Mutations[mutation])))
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
	return !slices.ContainsFunc(c.Mutations, func(m backend.Mutation) bool { return !c.Range.Span.Contains(m.Device) })
}

func idOf(m *backend.Mutation) keyspace.RowID {
	return keyspace.RowID{Table: m.Table, Device: m.Device, Key: m.RowKey}
}

func (c *changer) version(m *backend.Mutation) rows.Version {
	v := rows.Version{Stamp: c.Stamp, Moves: m.Moves}
	if m.New != nil {
		const usualValueBytes = 12
		v.Row = types.AppendRow(make([]byte, 0, usualValueBytes*len(m.New)), m.New)
	}
	c.guard(m.Table, &v)
	return v
}

func decodeRow(from Rows, encoded []byte) []types.Value {
	if encoded == nil {
		return nil
	}
	in := wire.NewReader(encoded)
	row := types.ReadRow(&in, []types.Value{})
	from.Note(in.Err())
	return row
}

// RecordID names the row that keeps a request's record.
func RecordID(request command.Request) keyspace.RowID {
	return keyspace.RowID{Table: keyspace.RequestTable, Device: request.Anchor, Key: string(request.ID[:])}
}

// DecodeRecord reads the row of a request's record.
func DecodeRecord(row []byte) command.Decision {
	in := wire.NewReader(row)
	return command.ReadDecision(&in)
}

// recorded returns the request's record.
func (c *changer) recorded() command.Decision {
	if id := RecordID(c.Request); c.Records.has(id) {
		c.recordChain = c.Get(id)
	}
	return DecodeRecord(c.recordChain.At(c.Stamp))
}

// record follows recorded.
func (c *changer) record(decision command.Decision, expires topology.Stamp) {
	id, chain := RecordID(c.Request), &c.recordChain
	chain.Add(rows.Version{Stamp: c.Stamp, Expires: expires, Row: decision.Append(nil)})
	c.Records.sweep(c.Stamp)
	c.Records.Note(id, chain)
	c.Put(id, chain, c.Stamp)
}
