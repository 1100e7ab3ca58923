package torture

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// device is one of the few that the recorded clients use. Each has a list for
// each of its sensors, and in every lap a row of marks, which is a list too.
type device int

const (
	devicesPerLine  = 4
	devicesPerPlant = 2 * devicesPerLine
	devices         = 3 * devicesPerPlant

	allDevices = "plant BETWEEN 't1' AND 't3'"
)

func (d device) plant() string { return fmt.Sprint("t", int(d)/devicesPerPlant+1) }
func (d device) line() string  { return fmt.Sprint("l", int(d)%devicesPerPlant/devicesPerLine+1) }
func (d device) name() string  { return fmt.Sprint("d", int(d)%devicesPerLine+1) }

// key is the device's key as SQL values.
func (d device) key() string { return fmt.Sprintf("'%s', '%s', '%s'", d.plant(), d.line(), d.name()) }

func (d device) csv() string { return d.plant() + "," + d.line() + "," + d.name() }

func (d device) where() string {
	return fmt.Sprintf("plant = '%s' AND line = '%s' AND device = '%s'", d.plant(), d.line(), d.name())
}

func (d device) list(name string) string {
	return listName([]string{d.plant(), d.line(), d.name(), name})
}

// listName names the list of a row that starts with a device's key and the list's own name.
func listName(row []string) string { return "/" + strings.Join(row[:4], "/") }

// lap is one stretch of recorded load. Its lists start empty.
type lap struct {
	*arena
	number int
	// since is an SQL literal no later than any of the lap's readings.
	since string
	// The sensor expiring has readings from firstExpiring on.
	expiring      string
	firstExpiring time.Time
	// ending is cancelled to make clients stop after their present operation.
	ending context.Context // It is a signal, and limits no request.

	recordMutex sync.Mutex
	lists       record.Lists
	// late holds the values of the readings that must be in rejected_readings.
	late []int64
	// bulks holds the ids of the bulk writes that have been sent.
	bulks []int64
	// columnsSent belongs to the client that adds columns.
	columnsSent int
	// logged belongs to the client that fills the logs.
	logged map[string]logged
	// backlogEnd, in Unix microseconds, belongs to the client that sends backlogs.
	backlogEnd int64
	// telling is shared by stories. A backup takes it if their drops of tables keep failing it.
	telling sync.RWMutex
	// troubleGoesOn says that nodes may still be out of reach when the record is checked.
	troubleGoesOn bool
	// audited is the node whose replicas are being read back, if any. No client runs meanwhile.
	audited *node
}

const (
	likeReadings = "(plant text, line text, device text, sensor text, ts timestamptz, value double precision, PRIMARY KEY (plant, line, device, sensor, ts))"
	dropTables   = "DROP TABLE IF EXISTS torture_readings, torture_probes, torture_archive, torture_dense, torture_dense_kinds, torture_marks, torture_small, torture_tracks, torture_late, torture_kinds, torture_serials, torture_fleeting CASCADE"
)

// createTables makes the tables that outlast the laps, and fills the archive.
func (a *arena) createTables(ctx context.Context) error {
	for _, sql := range []string{
		dropTables,
		"CREATE TABLE torture_readings " + likeReadings,
		"CREATE TABLE torture_probes " + likeReadings,
		"CREATE TABLE torture_archive " + likeReadings,
		"CREATE TABLE torture_dense " + likeReadings,
		"CREATE TABLE torture_dense_kinds (plant text, line text, device text, kind int, PRIMARY KEY (plant, line, device))",
		"CREATE TABLE torture_tracks " + likeReadings + " WITH (backfill = on)",
		"CREATE TABLE torture_late " + likeReadings + storingLate,
		fmt.Sprintf("CREATE TABLE torture_fleeting %s WITH (retention = '%g seconds')", likeReadings, fleetingRetention.Seconds()),
		createRollup,
		"CREATE TABLE torture_kinds (plant text, line text, device text, kind text, PRIMARY KEY (plant, line, device))",
		"CREATE TABLE torture_serials (plant text, line text, device text, id bigserial, PRIMARY KEY (plant, line, device, id))",
		`CREATE TABLE torture_marks (plant text, line text, device text, lap bigint, slot bigint, n bigint, total bigint, trail text,
			PRIMARY KEY (plant, line, device, lap))`,
		"CREATE TABLE torture_small (lap bigint PRIMARY KEY, n bigint, total bigint, trail text)",
	} {
		if _, err := a.nodes[0].query(ctx, sql); err != nil {
			return err
		}
	}
	if err := a.learnRetention(ctx); err != nil {
		return err
	}
	a.fleeting.start = time.Now().Truncate(time.Second)
	a.archive.start = a.fleeting.start.Add(-archiveAge)
	return errors.Join(a.extendArchive(ctx), a.fillDenseLine(ctx), a.createTracks(ctx))
}

// table names one of the tables that last for this lap only.
func (l *lap) table(name string) string {
	return fmt.Sprintf("torture_%s_%d_%d", name, l.began.Unix(), l.number)
}

func (l *lap) createOwnTables(ctx context.Context) error {
	_, err := l.insist(ctx, fmt.Sprintf(`
		CREATE TABLE IF NOT EXISTS %s (plant text, line text, device text, id bigint, part bigint, filler text, PRIMARY KEY (plant, line, device, id, part));
		CREATE TABLE IF NOT EXISTS %s (plant text, line text, device text, PRIMARY KEY (plant, line, device));
		CREATE TABLE IF NOT EXISTS %s (name text PRIMARY KEY);
		CREATE TABLE IF NOT EXISTS %s (plant text, line text, device text, n bigint, total bigint, trail text, PRIMARY KEY (plant, line, device));
		CREATE TABLE IF NOT EXISTS %s %s`, l.table("bulk"), l.table(shapes[0]), l.table(shapes[1]), l.table(wandererList), l.table(backlogList), likeReadings))
	return err
}

func (l *lap) dropOwnTables(ctx context.Context) error {
	_, err := l.insist(ctx, fmt.Sprintf("DROP TABLE IF EXISTS %s, %s, %s, %s, %s",
		l.table("bulk"), l.table(shapes[0]), l.table(shapes[1]), l.table(wandererList), l.table(backlogList)))
	return err
}

// startClients starts the recorded clients, which run until the lap ends.
func (l *lap) startClients(ctx context.Context) *sync.WaitGroup {
	clients := new(sync.WaitGroup)
	start := func(count int, longestPause time.Duration, operation func(context.Context)) {
		for range count {
			clients.Go(func() { l.repeat(ctx, longestPause, operation) })
		}
	}
	for d := range device(devices) {
		start(1, 100*time.Millisecond, (&gateway{lap: l, device: d}).write)
	}
	start(6, 50*time.Millisecond, l.writeMarks)
	start(10, 40*time.Millisecond, l.readSomewhere)
	start(1, 50*time.Millisecond, l.readClock)
	start(1, 100*time.Millisecond, l.readExpiring)
	start(1, 2*fleetingStep, l.writeFleeting)
	start(1, 100*time.Millisecond, l.readFleeting)
	start(1, 300*time.Millisecond, l.readRollup)
	start(1, 2*time.Second, l.writeBulk)
	start(1, time.Second, l.readBulk)
	start(1, 2*time.Second, l.writeBacklog)
	start(1, 50*time.Millisecond, l.readBacklogs)
	start(1, 200*time.Millisecond, l.sumArchive)
	start(1, time.Second, l.listArchive)
	start(1, 300*time.Millisecond, l.chartDenseLine)
	start(1, time.Second, l.addColumns)
	start(1, 100*time.Millisecond, l.readShapes)
	start(1, time.Second, func(ctx context.Context) {
		l.tellStory(ctx, (*story).ofRows, (*story).ofReadings, (*story).ofUser, (*story).ofToken)
	})
	start(1, time.Second, func(ctx context.Context) { l.tellStory(ctx, (*story).ofQuality) })
	start(1, time.Second, func(ctx context.Context) { l.tellStory(ctx, (*story).ofOverlap) })
	start(1, time.Second, func(ctx context.Context) { l.tellStory(ctx, (*story).ofRetention, (*story).ofLateCommit) })
	start(1, time.Second, func(ctx context.Context) { l.tellStory(ctx, (*story).ofRivals, (*story).ofLock) })
	start(1, time.Second, l.fillLogs)
	start(2, 200*time.Millisecond, l.writeWanderer)
	start(1, 100*time.Millisecond, l.readWanderer)
	start(2, 200*time.Millisecond, l.takeSerial)
	for _, t := range l.tracks {
		start(1, 100*time.Millisecond, func(ctx context.Context) { l.revise(ctx, t) })
	}
	start(2, 40*time.Millisecond, l.surveySomewhere)
	start(2, 100*time.Millisecond, l.crowd)
	start(1, 200*time.Millisecond, l.readHeld)
	return clients
}

// runLap runs a script under recorded load, heals the cluster, and checks the record.
func (a *arena) runLap(ctx context.Context, script func(*lap, context.Context) error) error {
	a.past.laps++
	ending, end := context.WithCancel(ctx)
	defer end()
	l := &lap{arena: a, number: a.past.laps, since: timestamp(time.Now()), ending: ending, logged: map[string]logged{}}
	if err := errors.Join(l.createOwnTables(ctx), l.insertMarks(ctx), l.insertWanderer(ctx), l.writeExpiring(ctx)); err != nil {
		return err
	}

	clientCtx, abandon := context.WithCancel(ctx)
	defer abandon()
	clients := l.startClients(clientCtx)

	err := script(l, ctx)
	if err == nil && a.cluster != nil {
		err = a.heal(ctx)
	}
	if err != nil {
		abandon()
	}
	end()
	clients.Wait()
	if err == nil {
		err = l.check(ctx)
	}
	violations := a.endLap()
	a.logf("lap %d: %d operations, %d violations", l.number, len(l.lists.Operations), violations)
	if err == nil && violations == 0 {
		return l.dropOwnTables(ctx)
	}
	err = errors.Join(err, l.save())
	if err == nil && !a.KeepGoing {
		return errors.New("stopped after the first lap that broke a promise")
	}
	return err
}

// repeat does one operation after another, with pauses up to longest, until the lap ends.
func (l *lap) repeat(ctx context.Context, longest time.Duration, operation func(context.Context)) {
	for runner.Sleep(l.ending, rand.N(longest)) {
		operation(ctx)
	}
}

// note records an operation, which has just ended unless it says otherwise.
func (l *lap) note(operation record.Operation) {
	operation.Replied = cmp.Or(operation.Replied, l.now())
	if operation.ID == 0 {
		l.Count("reads")
	} else {
		l.Count("writes " + operation.Outcome.String())
	}
	l.recordMutex.Lock()
	defer l.recordMutex.Unlock()
	l.lists.Operations = append(l.lists.Operations, operation)
}

// awaitService waits until the clients have had many more reads and writes answered.
func (l *lap) awaitService(ctx context.Context) error {
	const enough = 200
	reads, writes := l.Counted("reads")+enough, l.Counted("writes done")+enough
	return eventually(ctx, "get reads and writes served", func() error {
		if l.Counted("reads") < reads || l.Counted("writes done") < writes {
			return fmt.Errorf("so far: %v", l.tally())
		}
		return nil
	})
}

func (l *lap) save() error {
	text, err := json.Marshal(l.lists)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(l.dir, fmt.Sprintf("record-%d.json", l.number)), text, 0o600)
}

// timeLayout is how the store spells a timestamptz.
const timeLayout = "2006-01-02 15:04:05Z07"

func timestamp(t time.Time) string {
	return "'" + t.UTC().Format("2006-01-02 15:04:05.999999Z07") + "'"
}
