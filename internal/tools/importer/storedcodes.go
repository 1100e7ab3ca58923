package importer

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
	"shoal/internal/values/quality"
)

// The status 0 is good in OPC UA and bad in OPC DA. Where nothing says whose codes they are, a device's other statuses and its values must show it.

// statusDevice is a device in a table of text. Its sensor is empty.
type statusDevice struct {
	table string
	client.Sensor
}

// zeroEvidence is what the files have beside a device's statuses that are bad only in OPC DA.
type zeroEvidence struct {
	// hasFiller says that a 0 stands beside the value 0, as a dead sensor's does. hasValue says that one stands beside any other.
	hasFiller, hasValue bool
}

type zeroEvidences map[statusDevice]zeroEvidence

func (z zeroEvidences) add(device statusDevice, more zeroEvidence) {
	earlier, isKnown := z[device]
	if both := (zeroEvidence{earlier.hasFiller || more.hasFiller, earlier.hasValue || more.hasValue}); !isKnown || both != earlier {
		z[statusDevice{device.table, cloned(device.Sensor)}] = both
	}
}

// note takes such a status, which table keeps, and the reading that it speaks of.
func (z zeroEvidences) note(table, status string, of *reading) {
	device, isFiller := statusDevice{table, of.sensor}, !of.IsText && of.number == 0
	device.Sensor[sensorColumn] = ""
	isZero := quality.IsZero(status)
	z.add(device, zeroEvidence{hasFiller: isZero && isFiller, hasValue: isZero && !isFiller})
}

// readingsOf returns a table as an item of FROM whose columns have the usual names, whatever its own are.
func readingsOf(table string) string {
	return client.Table(table) + " t (plant, line, device, sensor, ts, value)"
}

// checkStoredCodes fails if one of such devices has OPC DA's codes in the cluster, as it would if the files had those too.
// It also fails if nothing shows that a device's zeros are not a dead sensor's.
func (im *Importer) checkStoredCodes(ctx context.Context) error {
	if len(im.zeros) == 0 {
		return nil
	}
	isClassic, takesZero := map[statusDevice]bool{}, map[statusDevice]bool{}
	err := im.readEndStatuses(ctx, func(device statusDevice, oldest, newest string) {
		showsClassic, isShown := quality.ShowsClassic(newest)
		if !isShown {
			showsClassic, _ = quality.ShowsClassic(oldest)
		}
		isClassic[device] = isClassic[device] || showsClassic
		takesZero[device] = takesZero[device] || quality.ShowsZeroIsGood(newest) || quality.ShowsZeroIsGood(oldest)
	})
	if client.Code(err) == pgerrcode.InsufficientPrivilege {
		im.note("took the status 0 for good, and may not read whether its devices have had OPC DA's 192")
	} else if err != nil {
		return fmt.Errorf("the sensors' earlier statuses cannot be read: %w", err)
	}
	for device, evidence := range im.zeros {
		const advice = "give --quality-codes da or --quality-codes ua, or list the statuses with --good-statuses or --bad-statuses"
		if isClassic[device] {
			return ambiguous("the device %q has had OPC DA's codes, in which a status such as this file's 0 is bad; "+advice, device.Sensor[2])
		} else if evidence.hasFiller && !evidence.hasValue && !takesZero[device] {
			return ambiguous("the device %q has only the value 0 beside the status 0, as a dead sensor of OPC DA has; "+advice, device.Sensor[2])
		}
	}
	return nil
}

// readEndStatuses passes on the first and the last stored status of each sensor of such devices.
func (im *Importer) readEndStatuses(ctx context.Context, take func(device statusDevice, oldest, newest string)) error {
	lines := map[statusDevice][]string{}
	for each := range im.zeros {
		line := statusDevice{each.table, client.Sensor{each.Sensor[0], each.Sensor[1]}}
		lines[line] = append(lines[line], each.Sensor[2])
	}
	return im.target.Retry(ctx, 0, func(connection *pgx.Conn) error {
		for line, devices := range lines {
			var oldest, newest string
			found := line
			rows, _ := connection.Query(ctx, "SELECT device, first(value, ts), last(value, ts) FROM "+readingsOf(line.table)+
				" WHERE plant = $1 AND line = $2 AND device = ANY($3) AND sensor LIKE '%"+quality.Suffix+"' GROUP BY device, sensor",
				line.Sensor[0], line.Sensor[1], slices.Sorted(slices.Values(devices)))
			if _, err := pgx.ForEachRow(rows, []any{&found.Sensor[2], &oldest, &newest}, func() error {
				take(found, oldest, newest)
				return nil
			}); err != nil {
				return err
			}
		}
		return nil
	})
}
