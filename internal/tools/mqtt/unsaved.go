package mqtt

import (
	"errors"
	"io/fs"
	"os"
	"slices"
)

// Sparkplug sends nothing twice. So a run that stops leaves in a file what it could not save, and the next saves that first.
// The file stays until then, and sending its lines again changes nothing.

const unsavedFile = "unsaved"

type unsaved struct {
	Lines []byte
	// Held has the live values of the nodes whose history was cut short.
	Held []heldSensor
}

type heldSensor struct {
	Group, Node, Device, Name string
	Lines                     []timedLine
}

func (h *sparkplugHost) listHeld() (all []heldSensor) {
	for node, held := range h.holding {
		for id, device := range node.devices {
			for name, s := range device.sensors {
				if len(held.lines[s]) > 0 {
					all = append(all, heldSensor{node.group, node.id, id, name, held.lines[s]})
				}
			}
		}
	}
	return all
}

func (h *sparkplugHost) holdAgain(all []heldSensor) {
	for _, each := range all {
		device := h.device(each.Group, each.Node, each.Device)
		held := h.holdBack(device.node)
		held.lines[h.sensor(device, each.Name)], held.isCut, held.isRecalled = each.Lines, true, true
		for _, line := range each.Lines {
			h.heldBytes += len(line.Text)
		}
	}
}

// recallUnsaved returns the lines that the last run left.
func (s *subscriber) recallUnsaved() []byte {
	var left unsaved
	if s.hasUnsavedFile = s.session.lock != nil && s.session.read(unsavedFile, &left); s.hasUnsavedFile {
		s.host.holdAgain(left.Held)
	}
	return left.Lines
}

// keepUnsaved takes the batches that the last connection has left, and reports whether the next run will have all that is not saved.
func (s *subscriber) keepUnsaved(queued []*parcel) bool {
	left := unsaved{Lines: slices.Concat(s.poster.Abandoned, s.poster.Waiting.Lines), Held: s.host.listHeld()}
	for _, b := range queued {
		left.Lines = append(left.Lines, b.Lines...)
	}
	if len(left.Lines)+len(left.Held) == 0 {
		s.dropUnsaved()
		return true
	}
	if s.session.lock == nil {
		return false
	}
	if err := s.session.keep(unsavedFile, left); err != nil {
		s.Log.Error("what was not saved cannot be kept for the next run", "error", err)
		return false
	}
	s.Log.Warn("some readings wait for the next run", "folder", s.session.dir)
	return true
}

func (s *subscriber) dropUnsaved() {
	if !s.hasUnsavedFile {
		return
	}
	if err := os.Remove(s.session.file(unsavedFile).Path); !errors.Is(err, fs.ErrNotExist) {
		s.session.warn(err)
	}
	s.hasUnsavedFile = false
}
