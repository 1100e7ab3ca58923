package serve

import (
	"context"
	"time"

	"shoal/internal/replication/replica"
	"shoal/internal/router/admission"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
	"shoal/internal/storage/sealed"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Readings leave memory only once they are sealed. While a range is behind with that, its backlogs wait. Its live
// readings go on until a voter's memory is full.

// Sealer is what seals the node's ranges. Any goroutine may call it, and it does not block.
type Sealer interface {
	// Behind reports whether a range has as many readings waiting for a seal as it should.
	Behind(topology.RangeID) bool
	// Spread returns nil once a majority of a range's voters have the files of some entries.
	Spread(context.Context, *topology.Range, []sealed.Entry) error
	// Now returns cluster time.
	Now() int64
}

// A backlog waits for up to sealPatience, and looks every sealPause.
const sealPatience, sealPause = time.Second, 10 * time.Millisecond

func (srv *Server) isBehind(id topology.RangeID) bool {
	return srv.config.Sealer != nil && srv.config.Sealer.Behind(id)
}

// awaitsSeal reports whether a command is a backlog that must wait. A staged request waits only at its start.
func (srv *Server) awaitsSeal(local *replica.Local, encoded []byte) bool {
	if !srv.isBehind(local.Range.ID) || local.Leader() != srv.config.Node || local.Stranded() {
		return false
	}
	if _, full := srv.shortages(local.Range, 0); full != nil {
		return false
	}
	switch kind, _ := command.KindOf(encoded); kind {
	case command.Stage:
		staging, err := command.DecodeStaging(encoded)
		return err == nil && staging.Number == 0
	case command.Append, command.Write:
		return srv.isBacklog(encoded)
	default:
		return false
	}
}

func (srv *Server) isBacklog(encoded []byte) bool {
	var envelope command.Envelope
	if envelope.Reset(encoded) != nil || len(envelope.Append) == 0 {
		return len(envelope.Late) > 0
	}
	var runs command.Runs
	count, newest := 0, int64(0)
	for runs.Reset(envelope.Append); runs.Next(); {
		count, newest = count+len(runs.Times), max(newest, runs.Times[len(runs.Times)-1])
	}
	return admission.IsBacklog(count, time.UnixMicro(srv.config.Sealer.Now()).Sub(time.UnixMicro(newest)))
}

func (srv *Server) proposeOnceSealed(id topology.RangeID, request *protocol.WriteRequest, encoded []byte, answer func(*protocol.WriteReply)) {
	pause := srv.config.Scheduler.NewSignal()
	for start := srv.now(); srv.isBehind(id); pause.Wait(context.Background(), sealPause) {
		if srv.now()-start >= sealPatience {
			answer(&protocol.WriteReply{Outcome: protocol.WriteRefused, Reason: errUnsealed(sqlstate.Overloaded, id)})
			return
		}
	}
	srv.propose(request, encoded, answer)
}

func errUnsealed(code string, id topology.RangeID) *sqlstate.Error {
	err := sqlstate.Errorf(code, "range %d takes readings faster than it can seal them; try again", id)
	err.Hint = "If this lasts, the log of the range's leader says why sealing is put off."
	return err
}

// adoptedEntries returns those that a command would add to a range.
func (srv *Server) adoptedEntries(encoded []byte) []sealed.Entry {
	if adoption, err := command.DecodeAdoption(encoded); err == nil && srv.config.Sealer != nil {
		return adoption.Entries
	}
	return nil
}

// proposeOnceSpread keeps a range from naming files that most of its voters lack.
func (srv *Server) proposeOnceSpread(local *replica.Local, entries []sealed.Entry, request *protocol.WriteRequest, encoded []byte, answer func(*protocol.WriteReply)) {
	if err := srv.config.Sealer.Spread(context.Background(), local.Range, entries); err != nil {
		answer(&protocol.WriteReply{Outcome: protocol.WriteRefused, Reason: sqlstate.From(err)})
		return
	}
	srv.proposeTo(local, request, encoded, answer)
}
