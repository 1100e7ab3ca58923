package readings

import (
	"cmp"
	"math"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/router/protocol"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

// mostSiblings bounds the sensors of a device whose statuses are read to learn its codes.
const mostSiblings = 32

// FindCodes appends verdicts on those readings of a Write command whose stored statuses, in the views, show whose codes they have.
func FindCodes(task protocol.Task, encoded []byte, views []scan.View, out []byte) ([]byte, error) {
	f := codeFinder{comparer: comparer{out: out}, asksDevices: task == protocol.TaskDeviceCodes}
	return f.walk(encoded, views, f.judgeRun)
}

type codeFinder struct {
	comparer
	asksDevices bool
	// ofDevice is what the statuses of lastDevice show. Its runs follow each other.
	lastDevice statusSensor
	ofDevice   verdict
}

func (f *codeFinder) judgeRun(batch scan.Batch, device int32) (err error) {
	named, own := f.runs.Sensors[f.runs.Sensor], vacant
	if sensor, found := slices.BinarySearch(batch.Sensors(named.Table), string(named.Name)); found {
		if own, _, err = f.readCodes(batch, named.Table, sensor, device, true); err != nil {
			return err
		}
	}
	if own != classic && f.asksDevices {
		if string(f.lastDevice.device) != string(f.runs.Device) || f.lastDevice.table != named.Table {
			f.lastDevice = statusSensor{device: keys.Key(f.runs.Device), table: named.Table}
			f.ofDevice, err = f.readSiblings(batch, named.Table, device)
		}
		own = cmp.Or(f.ofDevice, own)
	}
	if own == classic || own != vacant && f.asksDevices {
		f.out = appendVerdict(f.out, f.position, 1, own)
	}
	return err
}

// readSiblings returns what the latest statuses of a device's first sensors show.
func (f *codeFinder) readSiblings(batch scan.Batch, table catalog.TableID, device int32) (shown verdict, _ error) {
	read := 0
	for sensor, name := range batch.Sensors(table) {
		if read == mostSiblings {
			break
		} else if !quality.MayKeepStatuses(name) {
			continue
		}
		v, hasAny, err := f.readCodes(batch, table, sensor, device, false)
		if err != nil || v == classic {
			return besideClassic, err
		}
		if shown = cmp.Or(shown, v); hasAny {
			read++
		}
	}
	return shown, nil
}

// readCodes goes back to a sensor's newest status that shows whose it is, which is mostly the newest of all. Unless goesFar, it reads one run.
func (f *codeFinder) readCodes(batch scan.Batch, table catalog.TableID, sensor int, device int32, goesFar bool) (shown verdict, hasAny bool, failure error) {
	isShown := func(code []float64) bool {
		if f.texts, failure = batch.Texts(table, sensor, device, code, f.texts[:0]); failure != nil {
			return true
		}
		isClassic, isShown := quality.ShowsClassic(f.texts[0])
		if isClassic {
			shown = classic
		} else if isShown && quality.ShowsZeroIsGood(f.texts[0]) {
			shown = takesZero
		}
		return isShown
	}
	err := batch.Readings(table, sensor, device, scan.Window{To: math.MaxInt64 - 1}, true, func(_ []int64, codes []float64) bool {
		hasAny = true
		for i := len(codes) - 1; i >= 0; i-- {
			if (i == len(codes)-1 || codes[i] != codes[i+1]) && isShown(codes[i:i+1]) {
				return false
			}
		}
		return goesFar
	})
	return shown, hasAny, cmp.Or(err, failure)
}
