package readings

import (
	"context"
	"math"
	"slices"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/router/protocol"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
	"shoal/internal/values/version"
)

// The status 0 is good in OPC UA and bad in OPC DA, whose good one is 192. Unless the table says whose codes it takes, a sensor's own statuses decide.
// A 0 that is found bad is kept as "0 (Bad)", so the newest status still shows it after an outage of any length.

// statusSensor is a text sensor that keeps statuses.
type statusSensor struct {
	device keys.Key
	table  catalog.TableID
	name   string
}

func statusSensorOf(r *backend.Reading) statusSensor {
	return statusSensor{r.Device, r.Table, r.Sensor}
}

func classicOf(r *backend.Reading) backend.Classic {
	if r.Detail == nil {
		return backend.NotClassic
	}
	return r.Detail.Classic
}

// judgeZeros marks as bad the readings whose status is so only in OPC DA, if their sensor has sent that system's codes, in this batch or before it.
func (s *readingStream) judgeZeros(ctx context.Context, snapshot backend.Snapshot, readings []backend.Reading) error {
	var isClassic map[statusSensor]bool
	for i := range readings {
		if classicOf(&readings[i]) == backend.ClassicBad {
			if isClassic == nil {
				isClassic = map[statusSensor]bool{}
			}
			isClassic[statusSensorOf(&readings[i])] = false
		}
	}
	if isClassic == nil {
		return nil
	}
	for i := range readings {
		if classicOf(&readings[i]) == backend.ClassicGood {
			isClassic[statusSensorOf(&readings[i])] = true
		}
	}
	if snapshot.Catalog.ClusterVersion >= version.V7 {
		if err := s.findClassic(ctx, snapshot, isClassic); err != nil {
			return err
		}
	}
	rejectClassicBad(readings, isClassic)
	return nil
}

// findClassic asks for the stored statuses of the sensors that are not known to be classic.
func (s *readingStream) findClassic(ctx context.Context, snapshot backend.Snapshot, isClassic map[statusSensor]bool) error {
	var asked []backend.Reading
	for sensor, isKnown := range isClassic {
		if !isKnown {
			asked = append(asked, backend.Reading{Device: sensor.device, Table: sensor.table, Sensor: sensor.name, Detail: anyText})
		}
	}
	if len(asked) == 0 {
		return nil
	}
	slices.SortFunc(asked, compareForAppend)
	verdicts, err := s.askVerdicts(ctx, protocol.TaskClassic, max(snapshot.Stamp, s.highest), command.Terms{}, asked)
	for i, v := range verdicts {
		isClassic[statusSensorOf(&asked[i])] = v == classic
	}
	return err
}

// rejectClassicBad labels such statuses, and marks the readings that they speak of. A field that is the status speaks of all others of its line.
func rejectClassicBad(readings []backend.Reading, isClassic map[statusSensor]bool) {
	type spoken struct {
		line   int32
		sensor string
	}
	isBad, labelled := map[spoken]bool{}, map[*backend.Detail]*backend.Detail{}
	for i := range readings {
		r := &readings[i]
		if classicOf(r) != backend.ClassicBad || !isClassic[statusSensorOf(r)] {
			continue
		}
		if labelled[r.Detail] == nil {
			detail := *r.Detail
			detail.Text = quality.AsBad(detail.Text)
			labelled[r.Detail] = &detail
		}
		if r.Detail = labelled[r.Detail]; r.IsStatus() {
			isBad[spoken{r.Line, strings.TrimSuffix(r.Sensor, quality.Suffix)}] = true
		} else {
			isBad[spoken{line: r.Line}] = true
		}
	}
	for i := 0; i < len(readings) && len(isBad) > 0; i++ {
		if r := &readings[i]; !r.IsStatus() && classicOf(r) == backend.NotClassic && (isBad[spoken{r.Line, r.Sensor}] || isBad[spoken{line: r.Line}]) {
			backend.Reject(r, backend.RejectedBad, "")
		}
	}
}

// FindClassic appends the verdict classic on those readings of a Write command whose sensors, in the views, keep statuses of OPC DA.
func FindClassic(encoded []byte, views []scan.View, out []byte) ([]byte, error) {
	c := comparer{out: out}
	return c.walk(encoded, views, c.findClassic)
}

// findClassic goes back to the newest status that shows whose it is, which is mostly the newest of all.
func (c *comparer) findClassic(batch scan.Batch, device int32) (failure error) {
	named := c.runs.Sensors[c.runs.Sensor]
	sensor, found := slices.BinarySearch(batch.Sensors(named.Table), string(named.Name))
	if !found {
		return nil
	}
	isShown := func(code []float64) bool {
		if c.texts, failure = batch.Texts(named.Table, sensor, device, code, c.texts[:0]); failure != nil {
			return true
		}
		isClassic, isShown := quality.ShowsClassic(c.texts[0])
		if isClassic {
			c.out = appendVerdict(c.out, c.position, 1, classic)
		}
		return isShown
	}
	err := batch.Readings(named.Table, sensor, device, scan.Window{To: math.MaxInt64 - 1}, true, func(_ []int64, codes []float64) bool {
		for i := len(codes) - 1; i >= 0; i-- {
			if (i == len(codes)-1 || codes[i] != codes[i+1]) && isShown(codes[i:i+1]) {
				return false
			}
		}
		return true
	})
	if err != nil {
		return err
	}
	return failure
}
