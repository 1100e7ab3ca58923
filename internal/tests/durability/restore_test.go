package durability

import (
	"bytes"
	"math"
	"math/rand/v2"
	"time"

	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
)

// restoredSensor is the one that starts with a restore. It is never corrected, as its table's other devices may yet be restored.
const restoredSensor = 7

func (w *world) canAdopt(device keys.Key) bool {
	p, _ := w.leaderOf(device)
	if p == nil {
		return false
	}
	local := p.host.Lookup(device)
	return local != nil && local.Data.(*storage.Range).Sealed().Holds(device)
}

// restore adopts a file and then its sensor, unless the device has had that.
func (o *owner) restore(device keys.Key) {
	if o.restored[device] {
		return
	}
	var memory bytes.Buffer
	held, s, writer := o.now.devices[device], sensors[restoredSensor], segment.NewWriter(&memory, segment.NewID(), segment.Summarized)
	for at := o.w.dataTime() - hour - rand.Int64N(10*hour); len(held.points[restoredSensor]) == 0 || at < o.w.dataTime()-hour; at += s.period {
		p := point{at, someValue()}
		held.points[restoredSensor] = append(held.points[restoredSensor], p)
		_ = writer.Add(s.name, device, []int64{p.time}, []float64{p.value}) // Memory takes every write.
	}
	info, _ := writer.Finish()
	for !o.adoptFile(device, info, memory.Bytes()) {
		if time.Sleep(5 * time.Millisecond); o.w.over() {
			panic(errGaveUp)
		}
	}
	points := held.points[restoredSensor]
	adopted := command.AdoptedSensor{Device: device, Name: s.name, Window: info.Window, Last: points[len(points)-1].value}
	o.send(device, (&command.Adoption{Table: restored, Deadline: math.MaxInt64, Sensors: []command.AdoptedSensor{adopted}}).Encode(nil))
	o.now.devices[device], o.restored[device] = held, true
	o.w.count("restored sensors")
}

// adoptFile makes one try, through any node.
func (o *owner) adoptFile(device keys.Key, info segment.Info, frames []byte) bool {
	p := pick(o.w.nodes...).process.Load()
	if p == nil {
		return false
	}
	info.ID = info.ID.Sibling()
	info.Relabel(frames, 0)
	entry := sealed.Entry{Span: info.Span, Window: info.Window}
	draft, err := p.NewDraft()
	if err == nil {
		_, err = draft.Write(frames)
	}
	if err == nil {
		entry.File, err = p.Keep(p.ctx, draft, info)
	}
	if err != nil {
		return false
	}
	_, result, ok := o.w.try(device, o.now.stamp, (&command.Adoption{Table: restored, Deadline: math.MaxInt64, Entries: []sealed.Entry{entry}}).Encode(nil))
	return ok && result.Status == command.Done
}
