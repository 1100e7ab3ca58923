// Package fault damages one node's network, disk and wall clock, for fault tests.
//
// An Injector does nothing until it is given a Plan, either directly or through a
// file that another process rewrites. Any goroutine may call it.
package fault

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"shoal/internal/values/topology"
)

const pollInterval = 25 * time.Millisecond

// InForce is added to the name of a faults file to name its receipt: an empty file that
// the node keeps making while OwnReplicas is in force.
const InForce = ".in-force"

// Plan lists the faults in force. Its JSON is the format of a faults file.
type Plan struct {
	// Frames to and from these peers are lost silently. Isolate names every peer, both ways.
	DropTo   []topology.NodeID `json:"drop_to,omitempty"`
	DropFrom []topology.NodeID `json:"drop_from,omitempty"`
	Isolate  bool              `json:"isolate,omitempty"`
	// NetDelayMillis is added to every frame sent to a peer.
	NetDelayMillis  int64 `json:"net_delay_ms,omitempty"`
	SyncDelayMillis int64 `json:"sync_delay_ms,omitempty"`
	// DiskFull fails every write to a file.
	DiskFull         bool  `json:"disk_full,omitempty"`
	WallOffsetMillis int64 `json:"wall_offset_ms,omitempty"`
	// OwnReplicas keeps the node's reads of the ranges in which it votes from any other replica,
	// so that a check learns what this one holds.
	OwnReplicas bool `json:"own_replicas,omitempty"`
}

// Injector carries out a Plan. It implements transport.Faults. The zero value is ready.
type Injector struct {
	plan atomic.Pointer[Plan]
}

// Set replaces the faults in force.
func (i *Injector) Set(plan Plan) { i.plan.Store(&plan) }

func (i *Injector) current() Plan {
	if plan := i.plan.Load(); plan != nil {
		return *plan
	}
	return Plan{}
}

// Follow takes the Plan from a file now, and keeps doing so until ctx ends. A missing
// file means no faults. Writers should replace the file by renaming.
func (i *Injector) Follow(ctx context.Context, path string) error {
	if err := i.load(path); err != nil {
		return err
	}
	go func() {
		for ticks := time.Tick(pollInterval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				_ = i.load(path) // A file caught half written is read again.
			}
		}
	}()
	return nil
}

func (i *Injector) load(path string) error {
	var plan Plan
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &plan)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	i.Set(plan)
	if plan.OwnReplicas {
		return os.WriteFile(path+InForce, nil, 0o600)
	}
	return nil
}

// OwnReplicas reports whether reads must stay on the node's own replicas. The Injector may be nil.
func (i *Injector) OwnReplicas() bool { return i != nil && i.current().OwnReplicas }

// DropsTo reports whether frames to node are lost.
func (i *Injector) DropsTo(node topology.NodeID) bool {
	plan := i.current()
	return plan.Isolate || slices.Contains(plan.DropTo, node)
}

// DropsFrom reports whether frames from node are lost.
func (i *Injector) DropsFrom(node topology.NodeID) bool {
	plan := i.current()
	return plan.Isolate || slices.Contains(plan.DropFrom, node)
}

// SendDelay returns how long each frame is held back.
func (i *Injector) SendDelay() time.Duration { return millis(i.current().NetDelayMillis) }

// Wall returns the node's damaged wall time.
func (i *Injector) Wall() time.Time { return time.Now().Add(millis(i.current().WallOffsetMillis)) }

// Disk returns disk with the Plan's faults.
func (i *Injector) Disk(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		plan := i.current()
		switch {
		case op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData:
			time.Sleep(millis(plan.SyncDelayMillis))
		case plan.DiskFull && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt):
			return &fs.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	}))
}

func millis(count int64) time.Duration { return time.Duration(count) * time.Millisecond }
