package segments

import (
	"context"
	"slices"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/router/deadline"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/sealed"
	"shoal/internal/system/wait"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// entriesOf returns those of a replica's data, which may be the meta range's. They must not be changed.
func entriesOf(data any) []sealed.Entry {
	if r, ok := data.(*storage.Range); ok {
		return r.Sealed().Copy().Entries
	}
	return nil
}

// LiveEntries returns those of a replica's data that are not retired.
func LiveEntries(data any) []sealed.Entry {
	return slices.DeleteFunc(slices.Clone(entriesOf(data)), func(e sealed.Entry) bool { return e.Retired != 0 })
}

// AddedBy returns the entries that some commands of a range may add. One that cannot be decoded adds none.
func AddedBy(commands [][]byte) (entries []sealed.Entry) {
	for _, encoded := range commands {
		switch kind, _ := command.KindOf(encoded); kind {
		case command.Seal, command.Replace, command.Flatten, command.Archive:
			if c, err := command.DecodeSealing(encoded); err == nil {
				entries = append(entries, c.Added...)
			}
		case command.Adopt:
			if c, err := command.DecodeAdoption(encoded); err == nil {
				entries = append(entries, c.Entries...)
			}
		default:
		}
	}
	return entries
}

// naming is a replica's word on the segments that its range needs.
type naming struct {
	Range topology.Range
	// Current says that it leads a majority. Any other may be far behind.
	Current bool
	Entries []byte
	// Leapt is as in replica.RangeStatus, and true if that is not known.
	Leapt bool
}

func (n naming) entries() []sealed.Entry { return sealed.ReadEntries(new(wire.NewReader(n.Entries))) }

func (n naming) placement() Placement { return Placement{votersOf(&n.Range), filesOnDisk(n.entries())} }

// serveNames answers for the ranges that the node leads, or holds with no leader.
func (en *env) serveNames(ctx context.Context, _ struct{}) (all []naming, _ error) {
	if en.replicas.Host == nil {
		return nil, nil
	}
	status, err := en.replicas.Host.Status(ctx)
	for _, r := range status.Ranges {
		if leader, _ := find(en.knownMembers(), r.Leader); !r.Lost && (r.Leader == en.config.Node || !leader.Up) {
			current := r.Range.HasMajority(func(node topology.NodeID) bool {
				return slices.ContainsFunc(r.Members, func(m replica.MemberStatus) bool { return m.Node == node && m.Live })
			})
			all = append(all, naming{*r.Range, current, sealed.AppendEntries(nil, LiveEntries(r.Data)), r.Leapt})
		}
	}
	return all, err
}

// gatherNames is askNames that outwaits a split or an election.
func (en *env) gatherNames(ctx context.Context) ([]naming, keyspace.Runs) {
	const patience, pause = time.Second, 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, deadline.GiveUpAfter)
	defer cancel()
	for began := time.Now(); ; {
		if all, unknown := en.askNames(ctx); len(unknown) == 0 || time.Since(began) > patience || !wait.Sleep(ctx, pause) {
			return all, unknown
		}
	}
}

// askNames returns what the ranges name, and the devices for which no leader has answered.
func (en *env) askNames(ctx context.Context) (all []naming, unknown keyspace.Runs) {
	unknown = keyspace.Runs{keys.Prefix()}
	gather(ctx, en, en.noteMembers(), kindNames, func(_ topology.NodeID, n naming) { all = append(all, n) })
	for _, n := range all {
		if n.Current && n.Range.ID != topology.MetaRange {
			unknown = unknown.Intersect(keyspace.Runs{{End: n.Range.Span.Start}, {Start: n.Range.Span.End, End: keys.Max}})
		}
	}
	return all, unknown
}
