package sql

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/sql/bind"
	"shoal/internal/sql/feed"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// A statement that calls shoal.changes reads the changes first, and waits for them if need be. The rest of it then runs
// at the snapshot at which they were read.

// followWait is how often a COPY that follows a quiet feed tells its position, unless it has a wait.
const followWait = 10 * time.Second

// feedPlan is the plan of a call of shoal.changes.
type feedPlan struct {
	table *catalog.Table
	// view names the refreshed view whose rows those are, if any.
	view string
	// joined names the other refreshed views that the statement reads.
	joined        []string
	args, present *program
	uses          *dependencies
}

func newFeedPlan(c *catalog.Catalog, bound *bind.Statement) *feedPlan {
	f := bound.Feed
	return &feedPlan{table: f.Table, view: f.View, joined: bound.Refreshed, args: newProgram(f.Args), present: newProgram(f.Present), uses: newDependencies(c, bound.Relations)}
}

// feedCall is one statement's run of that.
type feedCall struct {
	*feedPlan
	feed.Feed
	// after is where the next page starts, unless the present rows come first.
	after       feed.Position
	fromPresent bool
	patience    time.Duration
	follows     bool
	// page is the last, and follows from.
	page feed.Page
	from feed.Position
}

// withChanges returns the program to run in the place of p. If that calls shoal.changes, held gets the memory of its changes.
func (x *execution) withChanges(p *program, held *memory.Reservation) (_ *program, err error) {
	if p.feed == nil {
		return p, nil
	}
	if x.feed == nil {
		if x.feed, err = x.callFeed(p.feed); err != nil {
			return nil, err
		}
	}
	call, page := x.feed, feed.Page{End: feed.PositionOf(x.snapshot)}
	if call.fromPresent {
		call.fromPresent, p = false, call.present
		x.args = append(x.args, types.NewText(call.Format(feed.AmongPresent(x.snapshot))), call.plant())
	} else if page, err = x.awaitChanges(call); err != nil {
		return nil, err
	}
	call.from, call.after, call.page = call.after, page.End, page
	return p, held.Resize(int64(page.Bytes()))
}

// streamedRows is exec.Env.Streamed for the statement's call.
func (x *execution) streamedRows(name string, emit func([][]types.Value) error) (claimed bool, _ error) {
	if name != bind.FeedTable {
		return false, nil
	}
	return true, x.feed.Rows(x.feed.page, x.feed.from, emit)
}

// startFeed moves the statement to a snapshot that can give a call its first position.
func (x *execution) startFeed(call *feedCall) error {
	if call.IsStarted(x.snapshot.Catalog) {
		return nil
	}
	x.session.recent = sharedSnapshot{}
	backend.TimesheetOf(x.ctx).ExpectManySteps()
	cpu.From(x.ctx).Pause()
	if err := call.Start(x.ctx, x.config().Writer, x.config().Schema, x.snapshot.Catalog); err != nil {
		return err
	}
	if x.session.transaction.snapshot.Catalog == nil {
		if err := x.renewSnapshot(call.uses); err != nil || call.IsStarted(x.snapshot.Catalog) {
			return err
		}
	}
	err := sqlstate.Errorf(sqlstate.Conflict, "the feed of %q has started only after the transaction's snapshot", call.table.Name)
	err.Hint = sqlstate.RetryHint
	return err
}

// plant returns the one plant that is read, or NULL.
func (c *feedCall) plant() types.Value {
	if len(c.Plants) == 1 {
		return types.NewText(c.Plants[0])
	}
	return types.Null()
}

func (x *execution) callFeed(p *feedPlan) (*feedCall, error) {
	t, stored := &x.session.transaction, x.snapshot.Catalog.TableByID(p.table.ID)
	if stored == nil || stored.Feed.Since != p.table.Feed.Since || slices.Contains(t.Writes.Tables, p.table.ID) {
		return nil, sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "a transaction cannot read the changes of %q once it has written to that or given it a feed; commit first", p.table.Name)
	}
	if err := x.snapshot.Catalog.CheckPositions(); err != nil {
		return nil, err
	}
	args, err := x.rowOf(p.args)
	if err != nil {
		return nil, err
	}
	plants, err := x.feedPlants(p.table, args[bind.FeedPlant])
	if err != nil {
		return nil, err
	}
	call := &feedCall{feedPlan: p, Feed: feed.Of(x.snapshot.Catalog, p.table, plants), fromPresent: args[bind.FeedAfter].IsNull()}
	call.IsShare = !args[bind.FeedPlant].IsNull()
	call.Payer = &x.session.entry.Memory
	if call.follows = !args[bind.FeedFollow].IsNull() && args[bind.FeedFollow].Bool(); call.follows {
		call.patience = followWait
	}
	if wait := args[bind.FeedWait]; !wait.IsNull() {
		call.patience = durationOf(wait.Interval())
	}
	switch {
	case call.follows && !x.mayFollow:
		err := sqlstate.NotSupported("follow => true outside COPY ... TO STDOUT, or with Parquet,")
		err.Hint = "Drivers show a result only once it has ended. Call shoal.changes again from its last position."
		return nil, err
	case call.patience < 0 || call.follows && call.patience == 0:
		return nil, sqlstate.Errorf(pgerrcode.InvalidParameterValue, "wait cannot be negative, nor 0 with follow")
	case call.patience > 0 && (t.snapshot.Catalog != nil || t.HasWork()) && (call.follows || !call.fromPresent):
		return nil, sqlstate.Errorf(pgerrcode.ActiveSQLTransaction, "shoal.changes cannot wait in a transaction that has changed something, or is above READ COMMITTED; commit first, or give no wait")
	case call.fromPresent || args[bind.FeedAfter].Text() == "now":
		err = cmp.Or(x.startFeed(call), x.checkFeedFresh(call))
		call.after = feed.PositionOf(x.snapshot)
	default:
		call.after, err = call.Parse(args[bind.FeedAfter].Text())
	}
	return call, err
}

// durationOf counts a month as 30 days, and stops at a year.
func durationOf(i types.Duration) time.Duration {
	const day, year = 24 * time.Hour, 365 * 24 * time.Hour
	nanos := float64(i.Micros)*float64(time.Microsecond) + (float64(i.Days)+30*float64(i.Months))*float64(day)
	return time.Duration(max(min(nanos, float64(year)), -1))
}

// feedPlants returns those that a call reads, given its argument.
func (x *execution) feedPlants(table *catalog.Table, plant types.Value) (catalog.Plants, error) {
	switch isShared := !table.IsByPlant(); {
	case isShared && plant.IsNull():
		return nil, nil
	case isShared:
		return nil, sqlstate.Errorf(pgerrcode.InvalidParameterValue, "%q is a small table that is not by_plant, so its changes cannot be read by plant", table.Name)
	case plant.IsNull():
		return x.plants, nil
	}
	// A tail may outlive the statement's text.
	return catalog.Plants{strings.Clone(plant.Text())}, cmp.Or(keys.CheckNames(plant.Text()), x.plants.Check(plant.Text()))
}

// viewCheckEvery is how often a reader that waits for a view's changes looks whether that is still being refreshed.
const viewCheckEvery = time.Second

// awaitChanges returns a call's next page. It has no changes only if there are none, and not because a view has stopped.
func (x *execution) awaitChanges(call *feedCall) (feed.Page, error) {
	const mostRenewals = 3
	ctx, until, renewals := x.ctx, time.Now().Add(call.patience), 0
	defer func() { x.ctx = ctx }()
	for patience := call.patience; ; patience = time.Until(until) {
		if call.view != "" {
			patience = min(patience, viewCheckEvery)
		}
		page, err := x.awaitPage(call, patience)
		if backend.IsSnapshotLost(err) && renewals < mostRenewals && x.session.transaction.snapshot.Catalog == nil {
			renewals++
			if err = x.renewSnapshot(call.uses); err == nil {
				continue
			}
		}
		if backend.IsSnapshotLost(err) {
			err := sqlstate.Errorf(sqlstate.Conflict, "a range can no longer be read at the snapshot of this call, whose position is still good")
			err.Hint = sqlstate.RetryHint
			return page, err
		}
		if err != nil || len(page.Changes) > 0 || call.view == "" || page.Snapshot.Catalog == nil {
			return page, err
		}
		if err := x.staleAmong(call.view); err != nil || time.Until(until) <= 0 {
			return page, err
		}
		call.after, x.ctx = page.End, backend.Afresh(ctx)
	}
}

// checkFeedFresh fails if a call reads a view that is not being refreshed.
func (x *execution) checkFeedFresh(call *feedCall) error {
	if call.view == "" {
		return nil
	}
	return x.checkFresh(call.view)
}

// awaitPage waits for up to some time. If the statement's plan no longer fits by then, or the snapshot has only a part of
// a commit, the page has no changes, and leaves them to the next call.
func (x *execution) awaitPage(call *feedCall, patience time.Duration) (feed.Page, error) {
	waited := false
	page, err := x.session.engine.tails.Await(x.ctx, call.Feed, x.snapshot, call.after, patience, func() {
		waited = true
		cpu.From(x.ctx).Pause()
	})
	if waited {
		// The wait is the client's own, and says nothing of how the node answers.
		x.session.recent, x.session.input, x.started = sharedSnapshot{}, input{}, time.Now()
	}
	if err != nil || !waited {
		return page, err
	}
	whole, err := x.whole(page.Snapshot, call.uses.has)
	if err != nil {
		return page, err
	}
	switch fits := call.uses.holdIn(whole.Catalog); {
	case !fits && call.follows:
		return page, errFeedRedefined(call)
	case !fits || whole.Catalog != page.Snapshot.Catalog:
		return feed.Page{End: call.after}, nil
	}
	if page.End.Stamp == call.after.Stamp && call.after.Part != 0 {
		// The read that it shared has not got as far as this reader.
		page.End = call.after
	}
	x.moveTo(page.Snapshot)
	return page, x.authorize(x.role)
}

func (x *execution) moveTo(snapshot backend.Snapshot) {
	x.snapshot, x.catalog, x.env.StatementStart = snapshot, snapshot.Catalog, snapshot.Now
	if x.alone() {
		x.env.Now = snapshot.Now
	}
}

func errFeedRedefined(call *feedCall) error {
	err := sqlstate.Errorf(sqlstate.Conflict, "a table or view was altered while its changes were being followed")
	err.Hint = "Run the statement again with after => '" + call.Format(call.after) + "'."
	return err
}

// following returns a run that repeats another for as long as that follows a feed. It calls flush after each page.
func following(run func(*execution) (string, error), flush func() error) func(*execution) (string, error) {
	return func(x *execution) (string, error) {
		ctx := x.ctx
		defer func() { x.ctx = ctx }()
		x.mayFollow = true
		for parameters := len(x.args); ; x.args = x.args[:parameters] {
			if tag, err := run(x); err != nil || x.feed == nil || !x.feed.follows {
				return tag, err
			}
			x.feed.page = feed.Page{}
			x.endHold()
			if err := flush(); err != nil {
				return "", err
			}
			// Each page has a deadline of its own.
			x.ctx = backend.Afresh(ctx)
			snapshot, err := x.config().Reader.Snapshot(x.ctx)
			if err == nil {
				snapshot, err = x.whole(snapshot, x.feed.uses.has)
			}
			if err != nil {
				return "", err
			}
			if !x.feed.uses.holdIn(snapshot.Catalog) {
				return "", errFeedRedefined(x.feed)
			}
			x.moveTo(snapshot)
			if err := cmp.Or(x.authorize(x.role), x.staleAmong(x.feed.joined...)); err != nil {
				return "", err
			}
		}
	}
}
