package storage

import (
	"shoal/internal/contract/scan"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
)

// verifyDigests demands that equal digests, of any replica and stamp, stand for equal readings in the model.
func (w *world) verifyDigests(b *batch) error {
	plant, line := b.Line()
	for sensor, name := range b.Sensors(readingsTable) {
		sealed, err := b.Sealed(readingsTable, []int32{int32(sensor)}, allDevices(b), w.unexpired())
		if err != nil {
			return err
		}
		for _, length := range [...]int64{1 << 26, 1 << 30, 1 << 34} {
			const most = 6
			for n := range int64(most) {
				start := (max(sealed.Extent().From, w.unexpired().From)/length + n*n) * length
				window := scan.Window{From: start, To: start + length - 1}
				key, found := sealed.Digest(nil, window)
				if !found || start < w.unexpired().From || !overlap(window, sealed.Extent()) {
					continue
				}
				var want segment.Digest
				for _, device := range b.Devices() {
					id := sensorID{readingsTable, keys.Device(plant, line, device), name}
					times, values := w.model.window(id, &b.view.pin, window)
					want.Add(name, id.device, times, values)
				}
				if before, seen := w.digests[key]; seen && before != want {
					w.t.Fatalf("%s of %s in %v has at %d the readings %v, and had %v under the same digest", name, line, window, b.view.stamp, want, before)
				}
				w.digests[key] = want
			}
		}
	}
	return nil
}
