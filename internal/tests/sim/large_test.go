package sim

import (
	"context"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
)

// limitMessages makes the network refuse the router's messages above a size, until the returned function is called.
func (s *scene) limitMessages(size int, code sqlstate.Code) (end func()) {
	s.refuseMessage = func(message []byte) error {
		if len(message) > size {
			return sqlstate.Errorf(code, "the message is too large")
		}
		return nil
	}
	return func() { s.refuseMessage = nil }
}

// readHistory reads all that two devices hold through a node.
func (s *scene) readHistory(through *server, args []byte) func() error {
	return func() error {
		return s.call(through, func(ctx context.Context, r *router.Router) error {
			snapshot, err := r.Snapshot(ctx)
			if err != nil {
				return err
			}
			fragment := question{history: true, page: deviceCount}.encode()
			read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{{Start: deviceKey(1), End: deviceKey(3)}}, Fragment: fragment, Args: args}
			_, err = r.Read(ctx, read, func([]byte) error { return nil })
			return err
		})
	}
}

func TestAMessageThatCannotBeSentEndsItsRead(t *testing.T) {
	const gateway, limit = 4, 200
	stage(t, gateway, func(s *scene) {
		s.place(1, 1, 2, 3)
		for range 60 {
			s.expect("a write", func() error { return s.write(gateway, 1) })
		}
		server := s.node(gateway).server
		end := s.limitMessages(limit, sqlstate.PastLimit)
		s.expect("a read whose request is too large", s.readHistory(server, make([]byte, limit)), sqlstate.PastLimit)
		for _, n := range s.nodes {
			n.scanDelay = 300 * time.Millisecond
			defer func() { n.scanDelay = 0 }()
		}
		s.expect("a long scan whose reply is too large", s.readHistory(server, nil), sqlstate.PastLimit)
		s.limitMessages(limit, sqlstate.Overloaded)
		if err := s.readHistory(server, nil)(); !sqlstate.Is(err, sqlstate.Overloaded) {
			t.Errorf("a long scan whose reply finds no room ended with: %v", err)
		}
		end()
	}, withoutFollowers)
}

func TestAScanWhoseRepliesAreAllLostIsGivenUp(t *testing.T) {
	const gateway = 4
	stage(t, gateway, func(s *scene) {
		s.place(1, 1, 2, 3)
		for range 60 {
			s.expect("a write", func() error { return s.write(gateway, 1) })
		}
		for _, n := range s.nodes {
			n.scanDelay = 300 * time.Millisecond
			defer func() { n.scanDelay = 0 }()
		}
		s.loseMessage = func(message []byte) bool { return len(message) > 200 }
		if err := s.readHistory(s.node(gateway).server, nil)(); !sqlstate.Is(err, sqlstate.Overloaded) {
			t.Errorf("the scan ended with: %v", err)
		}
		s.loseMessage = nil
	}, withoutFollowers)
}

func TestResultsThatFitNoOneReplyComeInSeveral(t *testing.T) {
	const gateway = 4
	stage(t, gateway, func(s *scene) {
		s.place(1, 1, 2, 3)
		devices := devicesIn(everything())[1:]
		for range 30 {
			s.expect("a write", func() error { return s.write(gateway, devices...) })
		}
		whole := 0
		read := func() error {
			op, snapshot, _ := s.takeSnapshot(s.node(gateway).server)
			read := &backend.Read{Snapshot: snapshot, Spans: []keys.Span{keys.Prefix()}, Heavy: true}
			_, err := s.read(s.node(gateway).server, op, read, question{history: true, page: deviceCount})
			return err
		}
		s.loseMessage = func(message []byte) bool { whole += len(message); return false }
		s.expect("a read with no limit", read)
		defer s.limitMessages(whole/2, sqlstate.PastLimit)()
		s.expect("a read of twice what a message holds", read)
	}, withoutFollowers, func(s *setup) { s.serving.ReplyBytes = 1 })
}
