package sim

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/router/serve"
	"shoal/internal/storage"
	"shoal/internal/storage/command"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/wire"
)

// view is a serve.View of the model.
type view struct {
	server   *server
	read     storage.Read
	contents contents
	archive  archive
}

func openView(data statemachine.Range, read storage.Read) (serve.View, error) {
	r := data.(*storedRange)
	r.use()
	r.store.server.views++
	r.read = max(r.read, read.Stamp)
	if !r.History().Complete() {
		r.store.server.cluster.report.RecentOnlyReads++
	}
	if server := r.store.server; !r.span.Covers(read.Span) || read.Stamp < r.oldest {
		server.failf("node %d reads %s at %d from range %d %s, whose oldest stamp is %d", server.node.id, read.Span, read.Stamp, r.id, r.span, r.oldest)
	}
	r.checkSegments()
	return &view{server: r.store.server, read: read, contents: r.contents, archive: r.store.disk().archive}, nil
}

func (v *view) Span() keys.Span { return v.read.Span }
func (*view) Close()            {}
func (*view) Precede(scan.View) {}

func (v *view) Decision(request command.Request) (command.Decision, error) {
	record := v.contents.decision(request, v.read.Stamp)
	if record.Outcome.Pending() {
		record = v.contents.decision(request, v.contents.chain(request.Anchor, recordTable, string(request.ID[:])).Stamp())
	}
	return record, nil
}

func (v *view) Records(visit func(command.Request, command.Decision)) error {
	v.contents.records(v.read.Span, v.read.Stamp, visit)
	return nil
}

func (v *view) Batches(visit func(scan.Batch) error) error {
	if v.server.node.damaged {
		return errors.New("stored data is damaged")
	}
	if silence := v.server.node.silentFor; silence > 0 && v.read.Task != nil {
		if request := backend.TimesheetOf(v.read.Task); request != nil {
			request.Worked.Add(int64(silence))
		}
		v.read.Task.Pause()
		v.server.scheduler().sleep(silence)
		return sqlstate.Errorf(pgerrcode.IOError, "the bucket does not answer")
	}
	for _, device := range devicesIn(v.read.Span) {
		if delay := v.server.node.scanDelay; delay > 0 {
			v.server.scheduler().sleep(v.server.node.occupyCore(v.server.scheduler().Now(), delay))
		}
		if err := visit(&batch{view: v, device: device}); err != nil {
			return err
		}
	}
	return nil
}

// batch is one device. It has only the methods that the router and executor call.
type batch struct {
	scan.Batch
	*view
	device int
}

func (b *batch) Line() (plant, line string) {
	plant, line, _ = deviceKey(b.device).Names()
	return plant, line
}

func (b *batch) Devices() []string {
	_, _, name := deviceKey(b.device).Names()
	return []string{name}
}

func (*batch) Sensors(table catalog.TableID) []string {
	if table == statusTable {
		return []string{statusSensor()}
	}
	return sensorNames()
}

func (b *batch) Readings(table catalog.TableID, sensor int, _ int32, window scan.Window, _ bool, visit func([]int64, []float64) bool) error {
	if table == correctedTable || table == statusTable {
		visit(b.correctedReadings(table, window))
		return nil
	}
	readings, err := b.visible(sensor, true)
	times, values := make([]int64, len(readings)), make([]float64, len(readings))
	for i, r := range readings {
		times[i], values[i] = r.time, r.value
	}
	visit(times, values)
	return err
}

// visible returns all of a sensor's readings, or else just the newest.
func (b *batch) visible(sensor int, all bool) ([]reading, error) {
	held := b.contents[b.device].sensors[sensor]
	shown := func(readings []reading) []reading {
		if hidden := slices.IndexFunc(readings, func(r reading) bool { return r.stamp > b.read.Stamp }); hidden >= 0 {
			return readings[:hidden]
		}
		return readings
	}
	readings := shown(held.recent)
	if all || len(readings) == 0 {
		older, complete := b.archive.prefix(b.device, sensor, held.archived)
		if !complete {
			return nil, scan.ErrHistoryMissing
		}
		readings = slices.Concat(shown(older), readings)
	}
	if !all {
		return readings[max(len(readings)-1, 0):], nil
	}
	return readings, nil
}

func (b *batch) list() ([]int, error) {
	chain := b.contents.chain(deviceKey(b.device), listTable, "")
	if chain.Locked && chain.Intent.Stamp <= b.read.Stamp {
		decision, known := b.read.Known[chain.Request.ID]
		if !known {
			return nil, &command.IntentError{Requests: []command.Request{chain.Request}}
		}
		chain.Resolve(decision)
	}
	return listOf(decodeRow(chain.At(b.read.Stamp))), nil
}

// question is the fragment of the simulation's only query.
type question struct {
	// history asks for all readings, instead of each sensor's newest.
	history, rows bool
	// page is the most devices in one result.
	page byte
}

func (q question) encode() []byte {
	return append(wire.AppendBool(wire.AppendBool(nil, q.history), q.rows), q.page)
}

// answer is what a query found at one device. The value of a reading is the id of its write.
type answer struct {
	device  int
	sensors [sensorCount][]int
	row     []int
}

func (a *answer) append(dst []byte) []byte {
	dst = append(dst, byte(a.device))
	for _, ids := range [][]int{a.sensors[0], a.sensors[1], a.row} {
		dst = wire.AppendUint(dst, len(ids))
		for _, id := range ids {
			dst = wire.AppendUint(dst, id)
		}
	}
	return dst
}

func readAnswers(result []byte, answers []answer) ([]answer, error) {
	in := wire.NewReader(result)
	for in.Len() > 0 {
		next := answer{device: int(in.Byte())}
		for _, ids := range []*[]int{&next.sensors[0], &next.sensors[1], &next.row} {
			for range in.Count() {
				*ids = append(*ids, int(in.Uint()))
			}
		}
		answers = append(answers, next)
	}
	return answers, in.Err()
}

// executor is a serve.Executor that gives an answer for each device.
type executor struct{}

var errPageFull = errors.New("the page is full")

func (executor) Execute(_ context.Context, fragment, _ []byte, views []scan.View, out []byte) ([]byte, keys.Key, error) {
	if string(fragment) == correctedQuestion {
		out, err := answerCorrected(views, out)
		return out, keys.Max, err
	}
	in := wire.NewReader(fragment)
	asked, resume := question{in.Bool(), in.Bool(), in.Byte()}, keys.Max
	for _, v := range views {
		err := v.Batches(func(visited scan.Batch) error {
			b := visited.(*batch)
			if asked.page == 0 {
				resume = deviceKey(b.device)
				return errPageFull
			}
			asked.page--
			found, err := b.answer(asked)
			out = found.append(out)
			return err
		})
		if errors.Is(err, errPageFull) {
			break
		} else if err != nil {
			return out, resume, err
		}
	}
	return out, resume, nil
}

func (b *batch) answer(asked question) (found answer, err error) {
	found.device = b.device
	for sensor := range found.sensors {
		readings, err := b.visible(sensor, asked.history)
		if err != nil {
			return found, err
		}
		for _, r := range readings {
			found.sensors[sensor] = append(found.sensors[sensor], int(r.value))
		}
	}
	if asked.rows {
		found.row, err = b.list()
	}
	return found, err
}

func (executor) Combine(_ context.Context, _, _ []byte, results [][]byte, out []byte) ([]byte, error) {
	return append(out, slices.Concat(results...)...), nil
}
