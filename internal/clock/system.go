package clock

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/network/transport"
	"shoal/internal/system/cpu"
	"shoal/internal/system/durable"
	"shoal/internal/values/topology"
)

const recordVersion = 1

// unknownDiskEpoch marks a record that stands in for a lost one.
const unknownDiskEpoch = 1<<64 - 1

// SystemConfig describes the Clock of a real node.
type SystemConfig struct {
	Transport *transport.Transport
	// FS and Path say where the keeper's record is kept.
	FS   vfs.FS
	Path string
	// NewNode says that the node has never run, so that a missing record is no loss.
	NewNode bool
	Lives   Lives
	// Note is what KeepNote was last given, or nil. It must be kept where a rollback of Path does not reach.
	Note     []byte
	KeepNote func([]byte) error
	Wall     func() time.Time
	// Failed reports a record that could not be saved. The keeper then stays below
	// its last ceiling.
	Failed func(error)
}

// System is a Clock that runs on real time, sockets and files.
type System struct {
	*Clock
	env *systemEnv
}

// Open starts a node's Clock.
func Open(config SystemConfig) (*System, error) {
	env := &systemEnv{
		config:  config,
		file:    durable.File{FS: config.FS, Path: config.Path, Version: recordVersion},
		started: time.Now(),
		opened:  make(chan struct{}),
	}
	saved, err := env.file.Read()
	if errors.Is(err, durable.ErrDamaged) || errors.Is(err, fs.ErrNotExist) && !config.NewNode {
		saved = record{diskEpoch: unknownDiskEpoch}.encode()
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	env.alarm = cpu.NewAlarm(func() { env.call((*Clock).Wake) })
	env.clock, err = New(Config{Self: config.Transport.Self(), Record: saved, Note: config.Note, Lives: config.Lives, Seed: rand.Uint64(), Cores: cpu.Cores()}, env)
	if close(env.opened); err != nil {
		env.alarm.Close()
		return nil, err
	}
	config.Transport.Handle(transport.ClockKinds, func(m transport.Message) { env.clock.Receive(m.From, m.Payload) })
	return &System{env.clock, env}, nil
}

// Close stops the keeper, waits for its last save, and ends the Clock's timer.
func (s *System) Close() {
	s.Stop()
	s.mu.Lock()
	s.env.closed = true
	s.mu.Unlock()
	s.env.alarm.Close()
	s.env.saves.Wait()
}

type systemEnv struct {
	config  SystemConfig
	file    durable.File
	started time.Time
	alarm   *cpu.Alarm
	saves   sync.WaitGroup
	// closed is guarded by Clock.mu.
	closed bool
	// opened is closed once clock is set.
	opened chan struct{}
	clock  *Clock
}

func (e *systemEnv) call(method func(*Clock)) {
	<-e.opened
	if e.clock != nil {
		method(e.clock)
	}
}

func (e *systemEnv) Now() time.Duration { return time.Since(e.started) }

func (e *systemEnv) Wall() int64 { return e.config.Wall().UnixMicro() }

func (e *systemEnv) WakeAfter(delay time.Duration) { e.alarm.Set(delay) }

func (e *systemEnv) Send(to topology.NodeID, message []byte) {
	// A round that goes unanswered is sent again, whatever the cause.
	_ = e.config.Transport.Send(to, transport.ClockKinds, message)
}

func (e *systemEnv) Save(record, note []byte) {
	if e.closed {
		return
	}
	e.saves.Go(func() {
		err := e.file.Write(record)
		if err == nil {
			err = e.config.KeepNote(note)
		}
		if err != nil {
			e.config.Failed(err)
			return
		}
		e.call((*Clock).Saved)
	})
}
