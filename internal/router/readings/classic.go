package readings

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
	"shoal/internal/values/version"
)

// The status 0 is good in OPC UA and bad in OPC DA, whose good one is 192. Unless the table says whose codes it takes, the statuses of the device decide.
// A 0 that is found bad is kept as "0 (Bad)", so the newest status still shows it after an outage of any length.
// One that is in doubt is rejected with its readings, so it is no evidence for the next.

// Why a 0 is in doubt.
const (
	sayCodes        = "; say whose codes the table takes with ALTER TABLE ... SET (quality_codes = 'da') or 'ua', or send the words Good and Bad"
	doubtOfSiblings = "the code is good in OPC UA, but other sensors of the device have OPC DA's, in which it is bad" + sayCodes
	doubtOfFiller   = "the device has sent only the value 0 with the status 0, as a dead sensor of OPC DA does" + sayCodes
)

// statusSensor is a text sensor that keeps statuses.
type statusSensor struct {
	device keys.Key
	table  catalog.TableID
	name   string
}

func statusSensorOf(r *backend.Reading) statusSensor {
	return statusSensor{r.Device, r.Table, r.Sensor}
}

// wholeDevice stands for all that its device has in its table.
func (s statusSensor) wholeDevice() statusSensor {
	return statusSensor{device: s.device, table: s.table}
}

func classicOf(r *backend.Reading) backend.Classic {
	if r.Detail == nil {
		return backend.NotClassic
	}
	return r.Detail.Classic
}

// zeros is what is known of the sensors that have sent a status which is bad only in OPC DA.
type zeros struct {
	// shown has what the stored statuses and the batch show of each such sensor, and classicDevices those that have 192 in the batch.
	shown          map[statusSensor]verdict
	classicDevices map[statusSensor]bool
	// onlyFillers says of a device whether each value that it has beside a 0 is 0 too.
	onlyFillers map[statusSensor]bool
}

// judgeZeros rejects the readings whose status is bad only in OPC DA, unless their device shows that it has other codes.
func (s *readingStream) judgeZeros(ctx context.Context, snapshot backend.Snapshot, readings []backend.Reading) error {
	var z zeros
	for i := range readings {
		if classicOf(&readings[i]) == backend.ClassicBad {
			if z.shown == nil {
				z = zeros{shown: map[statusSensor]verdict{}, classicDevices: map[statusSensor]bool{}}
			}
			z.shown[statusSensorOf(&readings[i])] = vacant
		}
	}
	if z.shown == nil {
		return nil
	}
	for i := range readings {
		if sensor := statusSensorOf(&readings[i]); classicOf(&readings[i]) == backend.ClassicGood {
			z.shown[sensor], z.classicDevices[sensor.wholeDevice()] = classic, true
		}
	}
	task := protocol.TaskClassic
	if snapshot.Catalog.ClusterVersion >= version.V8 {
		task, z.onlyFillers = protocol.TaskDeviceCodes, findFillers(readings)
	}
	if snapshot.Catalog.ClusterVersion >= version.V7 {
		if err := s.askCodes(ctx, snapshot, task, z.shown); err != nil {
			return err
		}
	}
	z.reject(readings)
	return nil
}

// findFillers returns the onlyFillers of a batch.
func findFillers(readings []backend.Reading) map[statusSensor]bool {
	deviceOf, onlyFillers := map[int32]statusSensor{}, map[statusSensor]bool{}
	var lastZero *backend.Detail
	for i := range readings {
		if r := &readings[i]; classicOf(r) == backend.ClassicBad && (r.Detail == lastZero || quality.IsZero(r.Detail.Text)) {
			deviceOf[r.Line], lastZero = statusSensorOf(r).wholeDevice(), r.Detail
		}
	}
	for i := range readings {
		if device, hasZero := deviceOf[readings[i].Line]; hasZero && isSpokenOf(&readings[i]) {
			soFar, isMet := onlyFillers[device]
			_, isText := readings[i].Text()
			onlyFillers[device] = (soFar || !isMet) && !isText && readings[i].Value == 0
		}
	}
	return onlyFillers
}

// isSpokenOf reports whether a reading is a value, and not the status of its line.
func isSpokenOf(r *backend.Reading) bool { return !r.IsStatus() && classicOf(r) == backend.NotClassic }

// askCodes asks for the stored statuses of the sensors that are not known to be classic.
func (s *readingStream) askCodes(ctx context.Context, snapshot backend.Snapshot, task protocol.Task, shown map[statusSensor]verdict) error {
	var asked []backend.Reading
	for sensor, v := range shown {
		if v == vacant {
			asked = append(asked, backend.Reading{Device: sensor.device, Table: sensor.table, Sensor: sensor.name, Detail: anyText})
		}
	}
	if len(asked) == 0 {
		return nil
	}
	slices.SortFunc(asked, compareForAppend)
	verdicts, err := s.askVerdicts(ctx, task, max(snapshot.Stamp, s.highest), command.Terms{}, asked)
	for i, v := range verdicts {
		shown[statusSensorOf(&asked[i])] = v
	}
	return err
}

// fate is why the readings that a status speaks of are rejected. It is zero if they are not.
type fate struct {
	reason backend.RejectReason
	why    string
}

func (z *zeros) fateOf(status *backend.Reading) fate {
	sensor := statusSensorOf(status)
	switch shown := z.shown[sensor]; {
	case shown == classic:
		return fate{reason: backend.RejectedBad}
	case shown == besideClassic || z.classicDevices[sensor.wholeDevice()]:
		return fate{backend.RejectedDoubtfulStatus, doubtOfSiblings}
	case shown != takesZero && z.onlyFillers[sensor.wholeDevice()] && quality.IsZero(status.Detail.Text):
		return fate{backend.RejectedDoubtfulStatus, doubtOfFiller}
	}
	return fate{}
}

// reject labels the bad statuses, and marks those in doubt and the readings that either speaks of. A field that is the status speaks of all others of its line.
func (z *zeros) reject(readings []backend.Reading) {
	type spoken struct {
		line   int32
		sensor string
	}
	fates, labelled := map[spoken]fate{}, map[*backend.Detail]*backend.Detail{}
	var values []*backend.Reading
	for i := range readings {
		r := &readings[i]
		if isSpokenOf(r) {
			values = append(values, r)
		}
		if classicOf(r) != backend.ClassicBad {
			continue
		}
		f, of := z.fateOf(r), spoken{line: r.Line}
		if r.IsStatus() {
			of.sensor = strings.TrimSuffix(r.Sensor, quality.Suffix)
		}
		switch f.reason {
		case "":
			continue
		case backend.RejectedBad:
			if labelled[r.Detail] == nil {
				detail := *r.Detail
				detail.Text = quality.AsBad(detail.Text)
				labelled[r.Detail] = &detail
			}
			r.Detail = labelled[r.Detail]
		default:
			backend.Reject(r, f.reason, f.why)
		}
		fates[of] = f
	}
	for i := 0; i < len(values) && len(fates) > 0; i++ {
		if f := cmp.Or(fates[spoken{values[i].Line, values[i].Sensor}], fates[spoken{line: values[i].Line}]); f.reason != "" {
			backend.Reject(values[i], f.reason, f.why)
		}
	}
}
