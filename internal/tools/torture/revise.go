package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/model"
	"shoal/internal/tools/torture/record"
)

const (
	// The tracks' devices lie on one line, between the places where ranges are cut.
	trackLine = "plant = 't2' AND line = 'l1'"
	// trackStep is the time from one position to the next, and the first lies up to trackAge before the run.
	trackStep = 20 * time.Millisecond
	trackAge  = 4 * time.Hour
	// firstPositions are filled before the first lap.
	firstPositions = 1000 * model.Devices
	// trackKinds is how many values the joined table's column has.
	trackKinds = 3
)

// track is one sensor name of a line of devices. It outlasts the laps, so that its readings are
// archived, indexed and purged. A model knows the right answer to each query of it.
type track struct {
	sensor string
	// text says that the values are strings of digits, and corrected that they are also deleted and backfilled.
	text, corrected bool
	// late says that its table stores late readings.
	late    bool
	start   time.Time
	history *model.History

	// These belong to its writer. A request whose outcome was unknown may yet take effect once
	// more, so its positions are frozen: they never change again. Those that a deletion has covered are barred to late readings.
	frozen, barred map[int]bool
	stopped        bool
}

func trackDevice(device int) string {
	return fmt.Sprintf("d%d%c", device/devicesPerLine+1, 'a'+device%devicesPerLine)
}

func (t *track) measurement() string {
	if t.late {
		return "torture_late"
	}
	return "torture_tracks"
}

func (t *track) tableName() string {
	if t.text {
		return "text_" + t.measurement()
	}
	return t.measurement()
}

func (t *track) time(position int) time.Time { return t.start.Add(time.Duration(position) * trackStep) }

func (t *track) where(from, to int) string {
	return fmt.Sprintf("%s AND sensor = '%s' AND ts >= %s AND ts < %s", trackLine, t.sensor, timestamp(t.time(from)), timestamp(t.time(to)))
}

func (t *track) drawValue() int32 {
	if t.text {
		return 1 + rand.Int32N(200)
	}
	return 1 + rand.Int32N(1_000_000)
}

func (t *track) batch(readings []model.Reading) batch {
	var lines, rows, records []string
	for _, r := range readings {
		device, ts, field := trackDevice(r.Position%model.Devices), t.time(r.Position), fmt.Sprint(r.Value)
		if t.text {
			field = `"` + field + `"`
		}
		lines = append(lines, fmt.Sprintf("%s,plant=t2,line=l1,device=%s %s=%s %d", t.measurement(), device, t.sensor, field, ts.UnixNano()))
		rows = append(rows, fmt.Sprintf("('t2', 'l1', '%s', '%s', %s, '%d')", device, t.sensor, timestamp(ts), r.Value))
		records = append(records, fmt.Sprintf("t2,l1,%s,%s,%s,%d\n", device, t.sensor, ts.UTC().Format(time.RFC3339Nano), r.Value))
	}
	return batch{strings.Join(lines, "\n"), "INSERT INTO " + t.tableName() + " VALUES " + strings.Join(rows, ", "), strings.Join(records, "")}
}

// createTracks gives each track its first readings.
func (a *arena) createTracks(ctx context.Context) error {
	var kinds []string
	for device := range model.Devices {
		kinds = append(kinds, fmt.Sprintf("('t2', 'l1', '%s', 'k%d')", trackDevice(device), device%trackKinds))
	}
	if _, err := a.insist(ctx, "INSERT INTO torture_kinds VALUES "+strings.Join(kinds, ", ")+" ON CONFLICT DO NOTHING"); err != nil {
		return err
	}
	a.tracks = []*track{{sensor: "plain"}, {sensor: "corrected", corrected: true}, {sensor: "state", text: true, corrected: true}, {sensor: "late", corrected: true, late: true}}
	for _, t := range a.tracks {
		t.start, t.history, t.frozen = time.Now().Add(time.Hour-trackAge).Truncate(time.Hour), model.NewHistory(), map[int]bool{}
		t.barred = map[int]bool{}
		var readings []model.Reading
		for position := range firstPositions {
			readings = append(readings, model.Reading{Position: position, Value: t.drawValue()})
		}
		if err := eventually(ctx, "write a track", func() error { return a.anyNode().post(ctx, t.batch(readings).lines) }); err != nil {
			return err
		}
		t.history.Propose(t.history.Newest().With(readings))
		t.history.Acknowledge()
	}
	return nil
}

// revision is one change to a few of a track's devices.
type revision struct {
	*lap
	*track
	before  model.State
	devices []int
	// doubtful says that some attempt had an unknown outcome.
	doubtful bool
}

// revise makes one change to a track.
func (l *lap) revise(ctx context.Context, t *track) {
	if t.stopped {
		return
	}
	r := &revision{lap: l, track: t, before: *t.history.Newest(), devices: rand.Perm(model.Devices)[:1+rand.IntN(4)]}
	switch draw := rand.IntN(10); {
	case !t.corrected || draw < 4:
		r.extend(ctx)
	case t.late && draw > 6:
		r.overwrite(ctx)
	case t.late && draw > 4:
		r.sendLate(ctx)
	case draw < 7:
		r.erase(ctx)
	case draw < 9:
		r.backfill(ctx)
	default:
		r.moveRejected(ctx)
	}
}

// request is a step of a revision, which is safe to repeat.
type request func(*node) error

func (r *revision) statement(ctx context.Context, sql string) request {
	return func(n *node) error {
		_, err := n.query(ctx, sql)
		return err
	}
}

// carryOut repeats each request until it is acknowledged. If the very first attempt is refused, it
// gives up, and reads must go on showing the state before.
func (r *revision) carryOut(ctx context.Context, what string, changes []model.Reading, requests ...request) {
	if len(changes) == 0 {
		return
	}
	r.history.Propose(r.before.With(changes))
	sent := r.now()
	for attempt := 0; len(requests) > 0; attempt++ {
		n := r.anyNode()
		err := requests[0](n)
		switch {
		case err == nil:
			requests = requests[1:]
		case attempt == 0 && outcomeOf(err) == record.Refused:
			r.history.Propose(r.before)
			r.history.Acknowledge()
			r.Count(what + " refused")
			return
		case !client.Temporary(err):
			r.violated("%v failed one of the %s of %s, from position %d: %v", n, what, r.sensor, changes[0].Position, err)
			fallthrough
		case !r.mayRetry(ctx, sent, err.Error()):
			r.stopped = true
			return
		default:
			r.doubtful = r.doubtful || outcomeOf(err) == record.Unknown
		}
	}
	r.history.Acknowledge()
	r.Count(what)
	for _, change := range changes {
		r.frozen[change.Position] = r.frozen[change.Position] || r.doubtful
	}
}

// extend adds readings after each device's newest, which may have been deleted from there.
func (r *revision) extend(ctx context.Context) {
	var readings []model.Reading
	for _, device := range r.devices {
		for position, left := r.before.After(device), 1+rand.IntN(20); left > 0 && r.time(position).Before(time.Now()); position += model.Devices {
			if !r.frozen[position] && rand.IntN(10) > 0 {
				readings, left = append(readings, model.Reading{Position: position, Value: r.drawValue()}), left-1
			}
		}
	}
	b := r.batch(readings)
	send := r.statement(ctx, b.insert)
	if rand.IntN(2) == 0 {
		post := (*node).post
		if slices.ContainsFunc(readings, func(reading model.Reading) bool { return r.barred[reading.Position] }) {
			post = (*node).refill
		}
		send = func(n *node) error { return post(n, ctx, b.lines) }
	}
	r.carryOut(ctx, "extensions", readings, send)
}

// drawWindow draws positions that are anywhere, or around the newest reading of the first device.
func (r *revision) drawWindow(longest int) (from, to int) {
	length, end := 1+rand.IntN(longest*model.Devices), r.before.After(r.devices[0])
	from = rand.IntN(end + 1)
	if rand.IntN(2) == 0 {
		from = max(0, end-rand.IntN(2*length))
	}
	return from, from + length
}

// erase deletes the readings of a window, or those of them that meet a condition on the value.
func (r *revision) erase(ctx context.Context) {
	from, to := r.drawWindow(30)
	divisor := int32(1 + rand.IntN(2))
	var doomed []model.Reading
	for position := from; position < to; position++ {
		switch value := r.before.At(position); {
		case !slices.Contains(r.devices, position%model.Devices) || value%divisor != 0:
		case value != 0 && r.frozen[position]:
			to = position
		default:
			// A vacant position is listed too, so that it is frozen with the others.
			doomed = append(doomed, model.Reading{Position: position})
		}
	}
	var names []string
	for _, device := range r.devices {
		names = append(names, "'"+trackDevice(device)+"'")
	}
	sql := fmt.Sprintf("DELETE FROM %s WHERE %s AND device IN (%s)", r.tableName(), r.where(from, to), strings.Join(names, ", "))
	if divisor > 1 {
		sql += fmt.Sprintf(" AND value::bigint %% %d = 0", divisor)
	}
	r.carryOut(ctx, "deletions", doomed, r.statement(ctx, sql))
	for position := from; position < to; position++ {
		r.frozen[position], r.barred[position] = r.frozen[position] || r.doubtful, r.barred[position] || slices.Contains(r.devices, position%model.Devices)
	}
}

// vacancies draws readings for the vacant positions of a window that lie before their devices' newest readings.
func (r *revision) vacancies(from, to int) (readings []model.Reading) {
	for position := from; position < to; position++ {
		device := position % model.Devices
		if slices.Contains(r.devices, device) && r.before.At(position) == 0 && !r.frozen[position] && position < r.before.After(device) {
			readings = append(readings, model.Reading{Position: position, Value: r.drawValue()})
		}
	}
	return readings
}

func (r *revision) backfill(ctx context.Context) {
	readings := r.vacancies(r.drawWindow(300))
	sql := "COPY " + r.tableName() + " FROM STDIN (FORMAT csv, BACKFILL)"
	r.carryOut(ctx, "backfills", readings, func(n *node) error {
		return n.withSession(ctx, func(s session) error {
			return s.judge(ctx, sql, func(ctx context.Context) error {
				_, err := s.conn.CopyFrom(ctx, strings.NewReader(r.batch(readings).csv), sql)
				return err
			})
		})
	})
}

// moveRejected sends late readings, and then moves them from the table that keeps those.
func (r *revision) moveRejected(ctx context.Context) {
	from, to := r.drawWindow(300)
	readings := r.vacancies(from, to)
	sendLate := func(n *node) error {
		_, err := n.query(ctx, r.batch(readings).insert, pgerrcode.IntegrityConstraintViolation)
		if err == nil && !r.doubtful {
			r.violated("%v accepted late readings of %s, from position %d", n, r.sensor, readings[0].Position)
		}
		if client.Code(err) == pgerrcode.IntegrityConstraintViolation {
			return nil
		}
		return err
	}
	r.carryOut(ctx, "moves of rejected readings", readings, sendLate, r.statement(ctx, fmt.Sprintf("SELECT shoal.backfill('%s', $$%s$$)", r.tableName(), r.where(from, to))))
}

func (r *revision) sendLate(ctx context.Context) {
	readings := slices.DeleteFunc(r.vacancies(r.drawWindow(300)), func(reading model.Reading) bool { return r.barred[reading.Position] })
	r.carryOut(ctx, "posts of late readings", readings, func(n *node) error { return n.post(ctx, r.batch(readings).lines) })
}

// overwrite sets some positions of a window, whether they are vacant or not.
func (r *revision) overwrite(ctx context.Context) {
	var readings []model.Reading
	for position, to := r.drawWindow(30); position < to; position++ {
		if slices.Contains(r.devices, position%model.Devices) && !r.frozen[position] && rand.IntN(2) == 0 && r.time(position).Before(time.Now()) {
			readings = append(readings, model.Reading{Position: position, Value: r.drawValue()})
		}
	}
	r.carryOut(ctx, "overwrites", readings, r.statement(ctx, r.batch(readings).insert+overwriting))
}
