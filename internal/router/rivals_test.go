package router_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/contract/backend"
	"shoal/internal/router"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql"
	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

const overwriting = " ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value"

// rivalry has a device whose sensors a and b, and the text t, are 0 at the time 0. A rival's statements
// can come between the session's snapshot and its next change of readings.
type rivalry struct {
	*router.Router
	t                         *testing.T
	cluster                   *nodetest.Cluster
	session                   *sqltest.Session
	rival                     *pgx.Conn
	meanwhile, beforeBackfill []string
	beforeChange              func()
	// mayReject lets the rival have a reading rejected.
	mayReject bool
}

func newRivalry(t *testing.T, adjust ...func(*node.Config)) *rivalry {
	t.Parallel()
	c := nodetest.Start(t, 1, adjust...)
	r := &rivalry{Router: c.Node(0).Router(), t: t, cluster: c, rival: c.Connect(0)}
	engine := sql.NewEngine(sql.Config{Reader: r, Writer: r, Schema: c.Node(0).Meta(), Record: func(...backend.Event) {}})
	r.session = (&sqltest.Cluster{Engine: engine}).SessionOf(t, r.rival.Config().User)
	r.reset()
	return r
}

func (r *rivalry) reset() {
	run(r.t, r.rival, "ALTER TABLE readings SET (late_readings = 'store')", "TRUNCATE readings, text_readings, rejected_readings", correction("a", 0)+";"+correction("b", 0)+";"+correction("t", 0))
}

func correction(sensor string, value int) string {
	return fmt.Sprintf("INSERT INTO %s VALUES ('p', 'l', 'd', '%s', 'epoch', '%d')", tableOf(sensor), sensor, value) + overwriting
}

func tableOf(sensor string) string {
	if sensor == "t" {
		return "text_readings"
	}
	return "readings"
}

func (r *rivalry) expect(want string) {
	r.t.Helper()
	expect(r.t, r.rival, `SELECT coalesce(string_agg(sensor || '=' || value, ' ' ORDER BY device, sensor, ts), '') FROM
		(SELECT device, sensor, ts, value::text FROM readings UNION ALL SELECT device, sensor, ts, value FROM text_readings) x`, "["+want+"]")
}

func (r *rivalry) expectCode(err error, code sqlstate.Code) {
	r.t.Helper()
	if (err != nil || code != "") && !sqlstate.Is(err, code) {
		r.t.Errorf("got %v, want the code %q", err, code)
	}
}

func (r *rivalry) interrupt() {
	if r.beforeChange != nil {
		r.beforeChange()
	}
	for _, statement := range r.meanwhile {
		if _, err := r.rival.Exec(r.t.Context(), statement); err != nil && (!r.mayReject || !strings.Contains(err.Error(), "1 rejected")) {
			r.t.Fatalf("%s: %v", statement, err)
		}
	}
	r.meanwhile = nil
}

func (r *rivalry) WriteReadings(ctx context.Context, readings []backend.Reading, options backend.WriteOptions) ([]backend.Rejection, error) {
	r.interrupt()
	return r.Router.WriteReadings(ctx, readings, options)
}

func (r *rivalry) DeleteReadings(ctx context.Context, snapshot backend.Snapshot, table catalog.TableID, doomed []backend.Deletion, by backend.Author) error {
	r.interrupt()
	return r.Router.DeleteReadings(ctx, snapshot, table, doomed, by)
}

func (r *rivalry) RemoveRejected(ctx context.Context, since topology.Stamp, readings []backend.Reading, by backend.Author) error {
	r.interrupt()
	return r.Router.RemoveRejected(ctx, since, readings, by)
}

func (r *rivalry) BackfillReadings(options backend.WriteOptions) backend.ReadingStream {
	run(r.t, r.rival, r.beforeBackfill...)
	return r.Router.BackfillReadings(options)
}

func (r *rivalry) snapshot() backend.Snapshot {
	snapshot, err := r.Snapshot(r.t.Context())
	if err != nil {
		r.t.Fatal(err)
	}
	return snapshot
}

// overwrite sets some sensors. The rival comes between its first check and its command.
func (r *rivalry) overwrite(values map[string]int) error {
	snapshot := r.snapshot()
	var readings []backend.Reading
	for sensor, value := range values {
		readings = append(readings, backend.Reading{
			Table: snapshot.Catalog.Tables[tableOf(sensor)].ID, Device: keys.Device("p", "l", "d"), Sensor: sensor, Value: float64(value),
			Detail: &backend.Detail{Overwrites: true, IsText: sensor == "t", Text: fmt.Sprint(value)},
		})
	}
	_, err := r.WriteReadings(r.t.Context(), readings, backend.WriteOptions{Snapshot: &snapshot})
	return err
}

func TestACorrectionAlsoSetsTheValuesThatItFoundEqual(t *testing.T) {
	r := newRivalry(t)
	for _, b := range []int{0, 2} {
		r.meanwhile = []string{correction("a", 2) + ";" + correction("b", b)}
		r.expectCode(r.overwrite(map[string]int{"a": 0, "b": 1}), "")
		r.expect("a=0 b=1 t=0")
		r.reset()
	}
	r.meanwhile = []string{correction("t", 2), correction("a", 2)}
	r.expectCode(r.overwrite(map[string]int{"t": 0, "c": 1}), "")
	r.expect("a=2 b=0 c=1 t=0")
	r.meanwhile = []string{correction("a", 3)}
	r.expectCode(r.overwrite(map[string]int{"a": 4, "d": 1}), "")
	r.expect("a=4 b=0 c=1 d=1 t=0")
}

func TestADevicesNumbersAndTextsAreCorrectedAtOneStamp(t *testing.T) {
	r := newRivalry(t)
	r.session.Must(correction("a", 1) + ";" + correction("t", 1))
	r.expect("a=1 b=0 t=1")
	now, err := r.Snapshot(t.Context())
	r.expectCode(err, "")
	last, err := r.LastCorrections(t.Context(), now.Stamp)
	if number, text := last[now.Catalog.Tables["readings"].ID], last[now.Catalog.Tables["text_readings"].ID]; err != nil || number != text {
		t.Errorf("the number was corrected at %d, and the text at %d: %v", number, text, err)
	}
}

func TestALongCorrectionAppearsAtOnce(t *testing.T) {
	tier.Long(t)
	r := newRivalry(t)
	sender := r.cluster.Connect(0)
	// The first size takes several commands, and the second several batches too.
	for _, count := range []int{150, 400} {
		const insert = "INSERT INTO text_readings SELECT 'p', 'l', 'long', 's%d', to_timestamp(2 * n + %d), '%s' || repeat('x', 50000) || n FROM generate_series(1, %[1]d) n"
		run(t, r.rival, fmt.Sprintf(insert, count, 0, "old"))
		for mark, statement := range map[string]string{"new": fmt.Sprintf(insert, count, 0, "new") + overwriting, "late": fmt.Sprintf(insert, count, 1, "late")} {
			shown := fmt.Sprintf("FROM text_readings WHERE sensor = 's%d' AND value LIKE '%s%%'", count, mark)
			sent := make(chan error, 1)
			go func() {
				_, err := sender.Exec(t.Context(), statement)
				sent <- err
			}()
			for len(sent) == 0 && !t.Failed() {
				expect(t, r.rival, fmt.Sprint("SELECT count(*) % ", count, " ", shown), "[0]")
			}
			r.expectCode(<-sent, "")
			expect(t, r.rival, "SELECT count(*) "+shown, fmt.Sprint([]int{count}))
		}
	}
	expect(t, r.rival, "SELECT count(*) FROM text_readings WHERE value LIKE 'old%'", "[0]")
}

// endOfInput calls a function when it is read.
type endOfInput func()

func (e endOfInput) Read([]byte) (int, error) {
	e()
	return 0, io.EOF
}

func TestNoWriteThatIsUnderWayUndoesADelete(t *testing.T) {
	r := newRivalry(t)
	const rescale = "INSERT INTO readings SELECT plant, line, device, sensor, ts, value + 1 FROM readings" + overwriting
	for _, write := range []string{
		rescale, "BEGIN; " + rescale + "; COMMIT", "BEGIN; " + correction("a", 1) + "; COMMIT", "COPY readings FROM STDIN (FORMAT csv, BACKFILL)",
	} {
		for newer, want := range map[string]string{"SELECT": "b=0 t=0", "INSERT INTO readings VALUES ('p', 'l', 'd', 'a', '2000-01-01', 9)": "a=9 b=0 t=0"} {
			run(t, r.rival, newer)
			r.meanwhile = []string{"DELETE FROM readings WHERE sensor = 'a' AND ts = 'epoch'"}
			input := io.MultiReader(strings.NewReader("p,l,d,a,epoch,1\n"), endOfInput(r.interrupt))
			r.expectCode(r.session.Session.Run(t.Context(), write, &sqltest.Sink{Input: input}), sqlstate.OutcomeUnknown)
			r.expect(want)
			r.reset()
		}
	}
}

func TestADeleteTakesTheReadingsThatAreCorrectedWhileItRuns(t *testing.T) {
	r := newRivalry(t)
	for condition, want := range map[string][2]string{"true": {"DELETE 3", "t=0 later=0"}, "value = 0": {"DELETE 2", "b=1 t=0 later=0"}} {
		run(t, r.rival, "INSERT INTO readings VALUES ('p', 'l', 'other', 'a', 'epoch', 0)")
		r.meanwhile = []string{correction("b", 1), "INSERT INTO readings VALUES ('p', 'l', 'other', 'later', 'epoch', 0)"}
		if tag := r.session.Must("DELETE FROM readings WHERE " + condition).Tags[0]; tag != want[0] {
			t.Errorf("%s gave %s, want %s", condition, tag, want[0])
		}
		r.expect(want[1])
		r.reset()
	}
	run(t, r.rival, "INSERT INTO readings VALUES ('p', 'l', 'other', 'a', 'epoch', 5)", correction("b", 5))
	r.meanwhile = []string{correction("b", 0)}
	_, err := r.session.Run("DELETE FROM readings WHERE value = (SELECT max(value) FROM readings)")
	r.expectCode(err, sqlstate.OutcomeUnknown)
	r.expect("a=0 b=0 t=0")
}

func TestMovingRejectedReadingsObeysOthersLocks(t *testing.T) {
	r := newRivalry(t)
	const move, lock = "SELECT shoal.backfill('rejected_readings', 'true')", "BEGIN; LOCK rejected_readings"
	run(t, r.rival, "INSERT INTO rejected_readings VALUES ('p', 'l', 'd', 'c', 'epoch', 1, 'late', now())", lock)
	_, err := r.session.Run(move)
	r.expectCode(err, sqlstate.Conflict)
	r.expect("a=0 b=0 t=0")
	run(t, r.rival, "COMMIT")
	r.meanwhile = []string{lock}
	_, err = r.session.Run(move)
	r.expectCode(err, sqlstate.OutcomeUnknown)
	expect(t, r.rival, "SELECT count(*) FROM rejected_readings", "[1]")
	run(t, r.rival, "COMMIT")
	r.session.Must(lock + "; " + move + "; COMMIT")
	expect(t, r.rival, "SELECT count(*) FROM rejected_readings", "[0]")
}

func TestAMoveBringsNoDeletedRejectedReadingBack(t *testing.T) {
	r := newRivalry(t)
	run(t, r.rival, "INSERT INTO rejected_readings VALUES ('p', 'l', 'd', 'a', 'epoch', 1, 'conflict', now()), ('p', 'l', 'd', 'a', '2900-01-01', 1, 'future', now())")
	r.beforeBackfill = []string{"DELETE FROM rejected_readings"}
	r.session.Must("SELECT shoal.backfill('rejected_readings', 'true')")
	expect(t, r.rival, "SELECT count(*) FROM rejected_readings", "[0]")
}

func TestAnyNaNRepeatsAnother(t *testing.T) {
	r := newRivalry(t)
	for _, late := range []string{"store", "reject"} {
		run(t, r.rival, "ALTER TABLE readings SET (late_readings = '"+late+"')")
		for _, bits := range []uint64{0x7ff8 << 48, 0xfff8 << 48} {
			_, err := r.rival.Exec(t.Context(), "INSERT INTO readings VALUES ('p', 'l', 'd', $1, 'epoch', $2), ('p', 'l', 'd', $1, 'epoch', 'NaN')", late, math.Float64frombits(bits))
			r.expectCode(err, "")
		}
	}
	r.expect("a=0 b=0 reject=NaN store=NaN t=0")
}
