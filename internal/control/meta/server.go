package meta

import (
	"context"
	"errors"

	"shoal/internal/contract/backend"
	"shoal/internal/network/transport"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

const (
	// kindAsk carries a request to a replica of the meta range.
	kindAsk = transport.MetaKinds + iota
	// kindSync asks any node for what its View has beyond a revision.
	kindSync
	// kindJoin asks any node to register the sender, which has no id yet.
	kindJoin
)

// ErrRefused means that a Log certainly did not write the command.
var ErrRefused = errors.New("the meta range did not take the command")

// Log is this node's way into the meta range's Raft group.
type Log interface {
	// Append commits and applies a command, and returns its result.
	Append(ctx context.Context, command []byte) ([]byte, error)
	// Diverged reports whether the local replica has stopped with a history of its own.
	Diverged(ctx context.Context) bool
	// Leader returns the node that the local replica takes to lead, or 0.
	Leader() topology.NodeID
	// Absent reports whether the node is no part of a majority of the meta range.
	Absent() bool
}

// request asks for a command to be run, for part of the directory, for the events,
// or for none of them. Every reply also brings the asker's View up to date.
type request struct {
	Revision uint64
	Command  []byte
	Span     keys.Span
	Limit    int
	Events   bool
	Log      backend.Log
	// CatalogVersion, unless it is 0, asks for that version of the catalog, if the node has kept it.
	CatalogVersion uint64
	// Current asks for all the Events that have been stored. Release 0.6.0 passes over it.
	Current bool
}

type reply struct {
	View   *delta
	Leader topology.NodeID
	// Declined says that this node did nothing, and that another should be asked.
	Declined bool
	// Absent is as in Log.
	Absent  bool
	Outcome []byte
	Ranges  []*topology.Range
	Events  []backend.Event
	Catalog []byte
}

// Serve makes the node answer its peers' Clients.
func Serve(client *Client, store *Store, log Log) {
	transport.ServeValues(client.transport, kindAsk, func(ctx context.Context, r request) (reply, error) {
		answer, err := answerRequest(ctx, store.current.Load(), log, r)
		if err == nil && r.CatalogVersion != 0 {
			answer.Catalog, err = client.encodeRecent(r.CatalogVersion)
		}
		answer.View, answer.Leader, answer.Absent = client.View().since(r.Revision), log.Leader(), log.Absent()
		return answer, err
	})
	transport.ServeValues(client.transport, kindSync, func(ctx context.Context, r request) (reply, error) {
		_, err := client.CatalogAt(ctx, r.CatalogVersion)
		return reply{View: client.View().since(r.Revision)}, err
	})
	transport.ServeValues(client.transport, kindJoin, client.admit)
}

func answerRequest(ctx context.Context, local *state, log Log, r request) (reply, error) {
	switch {
	case local == nil || log.Diverged(ctx):
		return reply{Declined: true}, nil
	case r.Command != nil:
		c, err := decodeCommand(r.Command)
		if err != nil {
			return reply{}, err
		}
		if len(c.Catalog)+len(c.Patch) >= largeChangeBytes && local.appliedLately(c.ID) {
			// Its id is enough to get the outcome. The whole could be as slow as the try that was given up.
			r.Command = encodeCommand(command{ID: c.ID})
		}
		result, err := log.Append(ctx, r.Command)
		if errors.Is(err, ErrRefused) {
			return reply{Declined: true}, nil
		}
		return reply{Outcome: result}, err
	case r.Events && (r.Current || r.Log == backend.AuditedChanges):
		// Once it has applied a command of its own, the replica has every entry that was stored before.
		_, err := log.Append(ctx, encodeCommand(command{}))
		if errors.Is(err, ErrRefused) {
			return reply{Declined: true}, nil
		}
		return reply{Events: local.currentEvents(r.Log)}, err
	case r.Events:
		return reply{Events: local.currentEvents(r.Log)}, nil
	}
	return reply{Ranges: local.ranges(r.Span, r.Limit)}, nil
}
