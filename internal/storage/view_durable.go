package storage

import (
	"cmp"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Release 0.4.0 gave up segments and left memory repeating some of their readings, which it may drop at any moment.

func (b *batch) CheckDurable(table catalog.TableID, sensor int, device int32, times []int64) error {
	window := scan.Window{From: times[0], To: times[len(times)-1]}
	layers, err := b.correctedSensor(table, sensor, device, window)
	if layers == nil {
		layers = []layer{{table: table, sensor: sensor}}
	}
	durable := make([]bool, len(times))
	for i := 0; i < len(layers) && err == nil; i++ {
		next := 0
		err = b.readDurable(layers[i], device, window, func(stored []int64, values []float64) bool {
			for live := range layers[i].dead.Outside(stored, values) {
				for _, at := range live {
					for ; next < len(times) && times[next] <= at; next++ {
						durable[next] = durable[next] || times[next] == at
					}
				}
			}
			return true
		})
	}
	lost := slices.Index(durable, false)
	if err != nil || lost < 0 {
		return err
	}
	return cmp.Or[error](b.view.checkWhole(), b.view.checkKept(table), sqlstate.Errorf(pgerrcode.ObjectNotInPrerequisiteState,
		"the reading of sensor %q of %s at %s is still shown, but shoal recover gave up its file; DELETE the devices and times that shoal.events names for that recovery, and then backfill them",
		b.Sensors(table)[sensor], b.group.Line.Device(b.Devices()[device]), time.UnixMicro(times[lost]).UTC().Format(time.RFC3339Nano)))
}

// readDurable is readPlain, oldest first, with the sealed readings taken only from segments, as a backup takes them.
func (b *batch) readDurable(l layer, device int32, window scan.Window, visit func([]int64, []float64) bool) error {
	reader, err := b.read(l.table, l.sensor, window)
	if err != nil {
		return err
	}
	// The list of segments must come after the sealed time, so that it has all which that covers.
	slot := b.slot(device)
	if through := min(window.To, b.layout.Table(l.table).Columns[l.sensor].Snapshot().Sealed(slot)); through >= window.From {
		isSealed, _, err := b.view.segments.Pass(slot, scan.Window{From: window.From, To: through}, scan.Pass{Visit: visit})
		if err != nil || isSealed && through == window.To {
			return err
		} else if isSealed {
			window.From = through + 1
		}
	}
	return reader.Readings(slot, window, false, visit)
}
