package faults

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"time"

	"shoal/internal/tools/torture/runner"
)

// Effect is a fault that a node causes in itself, as its faults file says. It holds across restarts.
type Effect struct {
	DropTo           []int `json:"drop_to,omitempty"`
	NetDelayMillis   int64 `json:"net_delay_ms,omitempty"`
	SyncDelayMillis  int64 `json:"sync_delay_ms,omitempty"`
	DiskFull         bool  `json:"disk_full,omitempty"`
	WallOffsetMillis int64 `json:"wall_offset_ms,omitempty"`
	OwnReplicas      bool  `json:"own_replicas,omitempty"`
}

func (e Effect) String() string {
	text, _ := json.Marshal(e) // Numbers and flags cannot fail.
	return string(text)
}

func (m *Machine) faultsFile() string { return m.Dir + ".faults" }

// HeedEffects has the node follow a faults file from its next start.
func (m *Machine) HeedEffects() { m.Argv = append(m.Argv, "--faults-file", m.faultsFile()) }

// Suffer adds an effect to those that the node has, until undo is called.
func (m *Machine) Suffer(e Effect) (undo func() error, err error) {
	undo = func() error {
		return m.changeEffects(func() { m.effects = slices.DeleteFunc(m.effects, func(other *Effect) bool { return other == &e }) })
	}
	return undo, m.changeEffects(func() { m.effects = append(m.effects, &e) })
}

// While has the node suffer an effect while during runs.
func (m *Machine) While(e Effect, during func() error) error {
	undo, err := m.Suffer(e)
	if err == nil {
		err = during()
	}
	return errors.Join(err, undo())
}

// ClearEffects ends all effects.
func (m *Machine) ClearEffects() error { return m.changeEffects(func() { m.effects = nil }) }

func (m *Machine) changeEffects(change func()) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	sum := Effect{SyncDelayMillis: m.SyncDelay.Milliseconds()}
	for _, e := range m.effects {
		sum.DropTo = append(sum.DropTo, e.DropTo...)
		sum.NetDelayMillis += e.NetDelayMillis
		sum.SyncDelayMillis += e.SyncDelayMillis
		sum.DiskFull = sum.DiskFull || e.DiskFull
		sum.WallOffsetMillis += e.WallOffsetMillis
		sum.OwnReplicas = sum.OwnReplicas || e.OwnReplicas
	}
	return errors.Join(os.WriteFile(m.faultsFile()+".new", []byte(sum.String()), 0o600), os.Rename(m.faultsFile()+".new", m.faultsFile()))
}

// FromOwnReplicas has the node answer from its own replica of each range in which it votes, while during runs.
// Otherwise a sound replica could answer for one that differs. The node has limit to show that it does so.
func (m *Machine) FromOwnReplicas(ctx context.Context, limit time.Duration, during func() error) error {
	receipt := m.faultsFile() + ".in-force"
	if err := os.RemoveAll(receipt); err != nil {
		return err
	}
	return m.While(Effect{OwnReplicas: true}, func() error {
		if err := runner.Retry(ctx, limit, func() error { _, err := os.Stat(receipt); return err }); err != nil {
			return errors.Join(errors.New("the node does not keep reads to its own replicas"), err)
		}
		return during()
	})
}
