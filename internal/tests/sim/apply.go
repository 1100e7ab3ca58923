package sim

import (
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/command"
	"shoal/internal/storage/rows"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// Apply models the commands as package command describes them.
func (r *storedRange) Apply(stamp topology.Stamp, encoded []byte) []byte {
	r.use()
	server := r.store.server
	if stamp < r.last {
		server.failf("node %d applies stamp %d after %d in range %d", server.node.id, stamp, r.last, r.id)
	}
	if stamp <= r.read {
		r.failUnlessLeftover("node %d applies stamp %d in range %d, which it has read at %d", server.node.id, stamp, r.id, r.read)
	}
	r.last = stamp
	var result command.Result
	if kind, _ := command.KindOf(encoded); kind == command.Write {
		result = r.appendReadings(encoded)
	} else if kind == command.Delete {
		result = r.deleteCorrected(encoded)
	} else if kind >= command.Cut && kind <= command.Uncut || kind == command.GiveUp {
		result = r.applySealing(encoded)
	} else if kind == command.Adopt {
		result = r.applyAdoption(encoded)
	} else if kind == command.Bar {
		result = r.applyBarring(encoded)
	} else if kind == command.Reject {
		result = r.change(asInsert(encoded))
	} else if change, err := command.DecodeChange(encoded); err == nil {
		result = r.change(change)
	} else {
		server.failf("node %d applies a damaged command: %v", server.node.id, err)
	}
	return result.Encode()
}

func (r *storedRange) appendReadings(encoded []byte) (result command.Result) {
	var runs command.Runs
	var envelope command.Envelope
	_ = envelope.Reset(encoded) // The runs of a damaged one fail.
	if writesCorrected(&envelope) {
		return r.writeCorrected(&envelope)
	}
	runs.Reset(envelope.Append)
	if !r.span.Contains(keys.Key(runs.FirstDevice)) || !r.span.Contains(keys.Key(runs.LastDevice)) {
		return command.Result{Status: command.OutOfSpan}
	}
	for _, device := range devicesIn(r.span) {
		r.contents[device].appends++
	}
	for position := 0; runs.Next(); {
		device, sensor := deviceNumber(keys.Key(runs.Device)), slices.Index(sensorNames(), string(runs.Sensors[runs.Sensor].Name))
		held := &r.contents[device].sensors[sensor]
		for i, time := range runs.Times {
			if len(held.recent) > 0 && time <= held.recent[len(held.recent)-1].time {
				result.Skipped = append(result.Skipped, position)
			} else {
				held.recent = append(slices.Clip(held.recent), reading{time, runs.Values[i], r.noteStamp(int(runs.Values[i]), r.last)})
			}
			position++
		}
		if limit := r.store.server.cluster.setup.recentReadings; limit > 0 {
			r.archive(device, sensor, len(held.recent)-limit)
		}
	}
	return result
}

// asInsert returns the change that does what a Reject does.
func asInsert(encoded []byte) *command.Change {
	var runs command.Runs
	var envelope command.Envelope
	terms, _ := command.DecodeRejection(encoded, &envelope) // A damaged one has no runs.
	insert := &command.Change{Kind: command.Insert}
	for runs.Reset(envelope.Append); runs.Next(); {
		device, named := keys.Key(runs.Device), runs.Sensors[runs.Sensor]
		for i, time := range runs.Times {
			value := envelope.Datum(&runs, runs.Values[i])
			insert.Mutations = append(insert.Mutations, backend.Mutation{
				Table: named.Table, Device: device, RowKey: string(command.AppendRejectedKey(nil, string(named.Name), time, value)),
				New: terms.Row(device, string(named.Name), time, value),
			})
		}
	}
	return insert
}

func (r *storedRange) change(c *command.Change) command.Result {
	needed := []keys.Span{keys.Point(c.Request.Anchor)}
	switch c.Kind {
	case command.Insert, command.Prepare:
		needed = nil
	case command.Resolve, command.Barrier:
		needed[0] = c.Span
	}
	for _, m := range c.Mutations {
		needed = append(needed, keys.Point(m.Device))
	}
	if slices.ContainsFunc(needed, func(span keys.Span) bool { return !r.span.Covers(span) }) {
		return command.Result{Status: command.OutOfSpan}
	}
	switch c.Kind {
	case command.Insert:
		for _, m := range c.Mutations {
			if chain := r.contents.chain(m.Device, m.Table, m.RowKey); chain.At(r.last) == nil {
				chain.Add(rows.Version{Stamp: r.last, Row: types.AppendRow(nil, m.New)})
				r.put(m.Device, m.Table, m.RowKey, chain)
			}
		}
	case command.Commit, command.Prepare:
		return r.mutate(c)
	case command.Decide:
		return r.decide(c)
	case command.Barrier:
		return r.barrier(c)
	case command.Resolve:
		if r.span.Contains(c.Request.Anchor) && r.contents.decision(c.Request, r.last).Outcome.Pending() {
			r.record(c.Request, c.Decision, c.Decision.Expiry(c.Request))
		}
		if !r.resolve(c.Request, c.Decision, c.Limit) {
			return command.Result{Status: command.Unfinished}
		}
	case command.Release:
		if recorded := r.contents.decision(c.Request, r.last); recorded.Outcome == command.Committed {
			r.record(c.Request, recorded, max(c.Request.Deadline, r.last))
		}
	}
	return command.Result{}
}

func (r *storedRange) mutate(c *command.Change) (result command.Result) {
	result.Decision = r.contents.decision(c.Request, r.last)
	if result.Decision.Outcome != command.Undecided {
		if c.Kind == command.Prepare || result.Decision.Outcome == command.Aborted {
			result.Status = command.Decided
		}
		return result
	}
	result = r.check(c)
	if result.Status != command.Done {
		return result
	}
	for _, m := range c.Mutations {
		chain := r.contents.chain(m.Device, m.Table, m.RowKey)
		version := rows.Version{Stamp: r.last, Row: types.AppendRow(nil, m.New)}
		if c.Kind == command.Commit {
			chain.Add(version)
		} else if !chain.Locked {
			chain.Locked, chain.Request, chain.Intent = true, c.Request, version
		}
		r.put(m.Device, m.Table, m.RowKey, chain)
	}
	if c.Kind == command.Commit {
		result.Decision = command.Decision{Outcome: command.Committed, Stamp: r.last}
		r.record(c.Request, result.Decision, c.Request.Deadline)
	}
	return result
}

func (r *storedRange) check(c *command.Change) (result command.Result) {
	if r.last > c.Request.Deadline || c.Guard.IsPast(r.last) {
		return command.Result{Status: command.Expired}
	}
	for i, m := range c.Mutations {
		if c.Catalog < r.contents[deviceNumber(m.Device)].barrier {
			return command.Result{Status: command.Outdated}
		}
		chain := r.contents.chain(m.Device, m.Table, m.RowKey)
		if chain.Locked && chain.Request.ID.Commit() != c.Request.ID.Commit() {
			return command.Result{Status: command.Blocked, Blocker: chain.Request}
		}
		if newest := decodeRow(chain.At(r.last)); !chain.Locked && !slices.Equal(newest, m.Old) {
			result.Status = command.Conflicted
			result.Conflicts = append(result.Conflicts, backend.Conflict{Mutation: i, Newest: newest})
		}
	}
	return result
}

func (r *storedRange) decide(c *command.Change) (result command.Result) {
	recorded := r.contents.decision(c.Request, r.last)
	if recorded.Outcome == command.Undecided && c.Guard.IsPast(r.last) {
		c.Decision = command.Decision{Outcome: command.Aborted}
	}
	if recorded.Outcome == command.Undecided && r.last > c.Request.Deadline {
		result.Status = command.Expired
	} else if result.Decision = recorded.After(c.Decision, r.last); result.Decision != recorded {
		r.record(c.Request, result.Decision, result.Decision.Expiry(c.Request))
	}
	if !result.Decision.Outcome.Pending() {
		r.resolve(c.Request, result.Decision, c.Limit)
	}
	return result
}

// resolve ends up to limit of a request's intents, and reports whether that was all.
func (r *storedRange) resolve(request command.Request, decision command.Decision, limit int) bool {
	for _, device := range devicesIn(r.span) {
		for _, stored := range r.contents[device].rows {
			chain := stored.decode()
			if !chain.Locked || chain.Request.ID != request.ID {
				continue
			}
			if limit--; limit < 0 {
				return false
			}
			chain.Resolve(decision)
			r.put(deviceKey(device), stored.table, stored.key, chain)
		}
	}
	return true
}

func (r *storedRange) record(request command.Request, decision command.Decision, expires topology.Stamp) {
	key := string(request.ID[:])
	chain := r.contents.chain(request.Anchor, recordTable, key)
	chain.Add(rows.Version{Stamp: r.last, Expires: expires, Row: decision.Append(nil)})
	r.put(request.Anchor, recordTable, key, chain)
}

func (c *contents) decision(request command.Request, stamp topology.Stamp) command.Decision {
	in := wire.NewReader(c.chain(request.Anchor, recordTable, string(request.ID[:])).At(stamp))
	return command.ReadDecision(&in)
}

func (c *contents) records(span keys.Span, stamp topology.Stamp, visit func(command.Request, command.Decision)) {
	for _, device := range devicesIn(span) {
		for _, stored := range c[device].rows {
			if stored.table != recordTable {
				continue
			}
			request := command.Request{ID: command.RequestID([]byte(stored.key)), Anchor: deviceKey(device)}
			if record := c.decision(request, stamp); record.Outcome != command.Undecided {
				visit(request, record)
			}
		}
	}
}

func (d *device) find(table catalog.TableID, key string) int {
	return slices.IndexFunc(d.rows, func(stored row) bool { return stored.table == table && stored.key == key })
}

func (c *contents) chain(device keys.Key, table catalog.TableID, key string) *rows.Chain {
	held := &c[deviceNumber(device)]
	if i := held.find(table, key); i >= 0 {
		return held.rows[i].decode()
	}
	return new(rows.Chain)
}

func (r row) decode() *rows.Chain {
	var chain rows.Chain
	if err := chain.Decode(r.chain); err != nil {
		panic(err)
	}
	return &chain
}

func (r *storedRange) put(device keys.Key, table catalog.TableID, key string, chain *rows.Chain) {
	if table == listTable && len(chain.Versions) > 0 {
		newest := chain.Versions[len(chain.Versions)-1]
		ids := listOf(decodeRow(newest.Row))
		r.noteStamp(ids[len(ids)-1], newest.Stamp)
	}
	chain.Prune(r.oldest)
	held, stored := &r.contents[deviceNumber(device)], row{table, key, chain.Append(nil)}
	held.rows = slices.Clone(held.rows)
	if i := held.find(table, key); i >= 0 {
		held.rows[i] = stored
	} else {
		held.rows = append(held.rows, stored)
	}
}

func decodeRow(encoded []byte) []types.Value {
	if encoded == nil {
		return nil
	}
	in := wire.NewReader(encoded)
	return types.ReadRow(&in, nil)
}
