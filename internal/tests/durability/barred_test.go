package durability

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/values/keys"
)

// barredSensor is of numbers. It has a reading after each stretch, and no tombstone.
const barredSensor = "z"

// barStretch lists one more, which touches none of the others.
func (o *owner) barStretch(device keys.Key) {
	held, from := o.now.devices[device], o.w.dataTime()
	if n := len(held.stretches); n > 0 {
		from = max(from, held.stretches[n-1].To+second)
	}
	added := []scan.Window{{From: from, To: from + rand.Int64N(hour)}}
	o.send(device, (&command.Barring{Table: numbers, Sensors: []command.BarredSensor{{Device: device, Name: barredSensor, Stretches: added}}}).Encode(nil))
	after := sensor{table: numbers, name: barredSensor}.readings(device, []point{{time: added[0].To + 1}})
	o.send(device, command.EncodeWrite(nil, command.Terms{Since: o.now.stamp, Whole: true}, after))
	held.stretches = slices.Concat(held.stretches, added)
	o.now.devices[device] = held
	o.w.count("barred stretches")
}

func (o *owner) unexpired(stretches []scan.Window) []scan.Window {
	return slices.DeleteFunc(slices.Clone(stretches), func(w scan.Window) bool { return w.To < o.cutoff.Load() })
}

// compareStretches demands all of least, and none but those of most, which starts with least.
func (o *owner) compareStretches(b scan.Batch, least, most []scan.Window) (difference string, err error) {
	var got []scan.Window
	if number, found := slices.BinarySearch(b.Sensors(numbers), barredSensor); found {
		got, err = b.Barred(numbers, number, 0, o.visible())
	}
	if got, least, most = o.unexpired(got), o.unexpired(least), o.unexpired(most); len(got) < len(least) || len(got) > len(most) || !slices.Equal(got, most[:len(got)]) {
		difference = fmt.Sprintf("its barred stretches are %v, and not %v", got, least)
	}
	return difference, err
}
