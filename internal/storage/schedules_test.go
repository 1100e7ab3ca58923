package storage

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/keyspace"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
)

// TestReplicasOfOneLogStayEqualWhateverTheirSchedules compares, after every step, all that a later command may depend on.
// Each replica saves, forgets, erases, evicts, crashes and takes snapshots at moments of its own. Commands come late and again.
func TestReplicasOfOneLogStayEqualWhateverTheirSchedules(t *testing.T) {
	for seed := range uint64(tier.Seeds(2 * *seeds)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := scheduledWorld{world: startWorld(t, 2*seed, true)}
			defer w.close()
			w.devices = w.devices[1 : 2+seed%4]
			for w.now = range int64(400) {
				w.proposeSome()
				w.goOwnWay(pick(w.random, w.nodes))
				w.compareReplicas()
			}
		})
	}
}

type scheduledWorld struct {
	*world
	// now is the second that new readings are of.
	now int64
}

func (w *scheduledWorld) goOwnWay(n *node) {
	switch r := pick(w.random, n.ranges); w.random.IntN(24) {
	case 0, 1, 2, 3:
		check(w.t, await(func(done func(error)) { r.Save(w.state(), done) }))
	case 4, 5, 6, 7:
		r.Forget(w.stamp - min(w.stamp, topology.Stamp(w.random.IntN(2)*w.random.IntN(30))))
	case 8, 9:
		r.Apply(w.stamp+1, command.Eviction{Span: r.span, Since: math.MaxInt64, ToDisk: w.random.IntN(3) > 0}.Encode(nil))
	case 10:
		w.crash(n)
	case 11:
		w.snapshot(n, r)
	case 12:
		n.held = append(n.held, w.openSome(r))
	case 13:
		for _, view := range n.held {
			view.Close()
		}
		n.held = nil
	case 14:
		n.store.maxUnsaved = 0
	}
}

// send proposes a command now, or leaves it for a repeat.
func (w *scheduledWorld) send(id sensorID, encoded []byte) {
	if w.random.IntN(6) == 0 {
		w.corrections = append(w.corrections, entry{key: id.device, command: encoded})
	} else {
		w.correct(id, encoded)
	}
}

func (w *scheduledWorld) proposeSome() {
	if w.stamp++; w.random.IntN(20) == 0 {
		w.stamp += pick(w.random, []topology.Stamp{command.DeletionMemory / 2, erasePeriod})
	}
	id := sensorID{pick(w.random, []catalog.TableID{readingsTable, textsTable, textsTable}), pick(w.random, w.devices), pick(w.random, []string{"a", "b"})}
	n, ctx := pick(w.random, w.nodes), w.t.Context()
	r := n.ranges[n.find(id.device)]
	at := epoch + w.now*second
	if w.random.IntN(2) == 0 {
		at -= w.random.Int64N(1<<w.random.IntN(8)) * second
	}
	at = max(at, w.cutoff)
	propose := func(encoded []byte) error {
		w.purged = w.stamp
		w.send(id, encoded)
		return nil
	}
	switch roll := w.random.IntN(100); {
	case roll < 35:
		w.send(id, w.someWrite(r, id, at))
	case roll < 48:
		d := tombstonesOf(r, id, w.stamp, w.cutoff, scan.Window{From: at - second<<w.random.IntN(12), To: at + 2*second})
		d.Checked = topology.Stamp(w.random.IntN(2)) * w.stamp
		w.send(id, d.Encode(nil))
	case roll < 58 && len(w.corrections) > 0:
		again := pick(w.random, w.corrections[max(0, len(w.corrections)-1<<w.random.IntN(8)):])
		again.stamp = w.stamp + 1
		w.propose(again)
	case roll < 64:
		check(w.t, r.EraseSensors(ctx, w.stamp, propose))
	case roll < 70:
		check(w.t, r.EraseTexts(ctx, w.stamp, propose))
	case roll < 75:
		w.tend(r)
		w.flatten(r, w.stamp, w.output())
	case roll < 77:
		w.split(r.span)
	case roll < 80:
		w.merge()
	case roll < 81:
		w.cutoff = max(w.cutoff, at-20*second)
		w.purged = w.stamp + 1
		w.correct(id, (&command.Change{Kind: command.ForgetSensors, Table: id.table, Span: r.span, Before: w.cutoff}).Encode(nil))
	default:
		w.sealingStep()
	}
}

func textAt(time int64) string { return fmt.Sprint("text ", time/second%11) }

// someWrite adds to a sensor from a time on, or overwrites what it has there.
func (w *scheduledWorld) someWrite(r *Range, id sensorID, at int64) []byte {
	readings := make([]backend.Reading, 1+w.random.IntN(3))
	for i := range readings {
		readings[i] = backend.Reading{Table: id.table, Device: id.device, Sensor: id.sensor, Time: at + int64(i)*second, Value: float64(len(w.log))}
		if id.table == textsTable {
			readings[i].Detail = &backend.Detail{Text: textAt(readings[i].Time), IsText: true}
		}
	}
	terms := command.Terms{Since: w.stamp - min(w.stamp, topology.Stamp(w.random.IntN(2)*w.random.IntN(20))), Whole: true, Notes: w.random.IntN(2) == 0, Fixed: len(w.log)%4 != 0}
	if w.random.IntN(2) == 0 {
		return command.EncodeForStoring(nil, terms, readings)
	}
	terms.Checked, terms.PassesOverwrites = w.stamp, w.random.IntN(2) == 0
	terms.Replaced = [][]byte{tombstonesOf(r, id, w.stamp, w.cutoff, scan.Window{From: at, To: readings[len(readings)-1].Time}).Encode(nil)}
	if w.random.IntN(4) == 0 {
		terms.Kept, terms.Replaced = terms.Replaced, nil
		return command.EncodeForStoring(nil, terms, readings[1:])
	}
	late := 0
	for _, all := range tombstonesOf(r, id, w.stamp, w.cutoff, scan.Window{From: at, To: math.MaxInt64 - 1}).Sensors[0].Tombstones {
		for late < len(readings) && readings[late].Time <= all.To {
			late++
		}
	}
	return command.EncodeBackfill(nil, terms, readings[:late], readings[late:])
}

func (w *scheduledWorld) compareReplicas() {
	for i, r := range w.nodes[0].ranges {
		if own, other := w.describe(r), w.describe(w.nodes[1].ranges[i]); !slices.Equal(own, other) {
			only := func(a, b []string) []string {
				return slices.DeleteFunc(slices.Clone(a), func(fact string) bool { return slices.Contains(b, fact) })
			}
			w.t.Fatalf("after %d entries, one replica has %q and the other %q", len(w.log), only(own, other), only(other, own))
		}
	}
}

// describe lists what replicas must agree on.
func (w *scheduledWorld) describe(r *Range) (facts []string) {
	note := func(parts ...any) { facts = append(facts, fmt.Sprintln(parts...)) }
	view := openAt(r, noStamp)
	defer view.Close()
	check(w.t, view.Batches(func(visited scan.Batch) (err error) {
		for _, table := range r.tables {
			if b := visited.(*batch); !keyspace.IsIdleTable(table) {
				err = errors.Join(err, w.describeColumns(b, table, note), w.describeHidden(r, b, table, note))
			}
		}
		return err
	}))
	slices.Sort(facts)
	return facts
}

func (w *scheduledWorld) describeColumns(b *batch, table catalog.TableID, note func(...any)) (err error) {
	for position, sensor := range b.Sensors(table) {
		column := b.layout.Table(table).Columns[position].Snapshot()
		for _, device := range allDevices(b) {
			id, slot := sensorID{table, deviceOf(b, device), sensor}, b.slot(device)
			if column.Newest(slot) == math.MinInt64 {
				continue
			}
			if note(id, "ends at", column.Newest(slot), "and is sealed through", column.Sealed(slot)); keyspace.IsLayerTable(table) {
				continue
			}
			err = errors.Join(err, b.Readings(table, position, device, w.unexpired(), false, func(times []int64, values []float64) bool {
				for i, time := range times {
					if note(id, "has", time, values[i]); table != textsTable {
						continue
					}
					if text, err := b.Texts(table, position, device, values[i:i+1], nil); err != nil || text[0] != textAt(time) {
						w.t.Fatalf("%v has %q in place of %q, with the error %v", id, text, textAt(time), err)
					}
				}
				return true
			}))
		}
	}
	return err
}

func (w *scheduledWorld) describeHidden(r *Range, b *batch, table catalog.TableID, note func(...any)) error {
	return r.eachHidden(b.group, table, b.first, b.end, func(key []byte, _ int, _ string, row []byte) {
		id := keyspace.ParseRowKey(key)
		if !keyspace.IsLayerTable(table) {
			if unexpired := must(r.getHiddenAt(key, w.stamp+1)); unexpired != nil {
				note(id, unexpired)
			}
			return
		}
		// Each replica joins old tombstones in its own way.
		c := must(corrections.Decode(row))
		for layer, tombstones := range c.Layers {
			note(id, "lacks", layer, c.Dead(layer, noStamp))
			for _, t := range tombstones {
				if t.Stamp == 0 || t.Stamp+command.DeletionMemory > c.Deleted {
					note(id, "lost", layer, t)
				}
			}
		}
		c.Layers = nil
		note(id, *c)
	})
}
