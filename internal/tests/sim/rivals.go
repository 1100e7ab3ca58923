package sim

import (
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
)

// contend gives two times of a device one value, and then sends two changes at once. Each sets both times, and leaves one of them
// as it was, or deletes both. So any mix of the two is a state that the corrector's check does not know.
func (c *corrector) contend() {
	device, value := 1+c.random.IntN(deviceCount-1), float64(len(c.states))
	plan := func(state sensorState) (send func() bool) {
		next := c.states[len(c.states)-1]
		next[device] = state
		c.states = append(c.states, next)
		if state == nil {
			doomed := []backend.Deletion{{Device: deviceKey(device), Sensor: sensorNames()[0], Windows: []scan.Window{{From: 1, To: 2}}}}
			return func() bool { return c.insist("deletes", doomed, nil) }
		}
		var readings []backend.Reading
		for at := range int64(2) {
			readings = append(readings, backend.Reading{Table: correctedTable, Device: deviceKey(device), Sensor: sensorNames()[0], Time: at + 1, Value: state[at+1]})
		}
		return func() bool { return c.insist("overwrites", nil, readings) }
	}
	settle := func(to float64) bool {
		if !plan(sensorState{1: to, 2: to})() {
			return false
		}
		c.settled = len(c.states)
		return true
	}
	if !settle(value) {
		return
	}
	first, second := plan(sensorState{1: value, 2: -value}), plan(pick(c.world, nil, sensorState{1: -value, 2: value}))
	ended := false
	c.clients.Go(func() { _, ended = first(), true })
	second()
	for !ended {
		c.clients.sleep(time.Millisecond)
	}
	c.check()
	settle(value + 0.5)
}
