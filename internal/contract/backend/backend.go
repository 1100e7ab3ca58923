// Package backend is the contract between the client-facing layers and the
// cluster beneath them. Any goroutine may call its interfaces. Their errors
// carry a sqlstate code.
package backend

import (
	"context"
	"iter"
	"time"

	"shoal/internal/contract/scan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
)

// Snapshot is everything that fixes a statement's answer.
type Snapshot struct {
	// Stamp is at or above that of every write acknowledged before the snapshot
	// was asked for.
	Stamp topology.Stamp
	// Now is cluster wall time, in Unix microseconds.
	Now int64
	// SafeNow is a time that the wall clocks of a majority of keepers have reached.
	// Freeing goes by it, so one fast clock destroys nothing. One slow clock can set it far back.
	SafeNow int64
	// Catalog holds every change acknowledged before the snapshot was asked for.
	Catalog *catalog.Catalog
	// Guess is set, and Stamp is not, in a snapshot from a Guesser.
	Guess *Guess
}

// Cutoff returns the time below which a table's readings are hidden, or catalog.NoCutoff.
func (s Snapshot) Cutoff(table catalog.TableID) int64 {
	if s.Catalog == nil {
		return catalog.NoCutoff
	}
	return s.Catalog.Retention(table).Cutoff(s.Now)
}

// BackedUpFrom returns the time from which a backup has a table's readings. It has the hidden ones that a roll-up has yet to freeze.
func (s Snapshot) BackedUpFrom(table catalog.TableID) int64 {
	if s.Catalog.FrozenTables(table) != nil {
		return s.Catalog.Deletable(table)
	}
	return s.Cutoff(table)
}

// CheckKeeping fails if a table of some readings has given up the present, as after a long spell of clocks that were ahead,
// or while they are behind. It could neither save them nor keep them as rejected.
func (s Snapshot) CheckKeeping(readings []Reading) error {
	for id, r := range s.Catalog.Retentions {
		if r.Freed <= s.Now {
			continue
		}
		for _, written := range TablesOf(nil, readings) {
			if table := s.Catalog.TableByID(written); table != nil && (id == written || id == table.Rejected) {
				return sqlstate.Errorf(sqlstate.Unavailable, "table %q keeps nothing before %s, and the cluster's time is %s; if that is wrong, put the clocks right; "+
					"if it is right, they were ahead earlier, and the table takes readings again only once it is truncated",
					s.Catalog.TableByID(id).Name, time.UnixMicro(r.Freed).UTC().Format(time.RFC3339), time.UnixMicro(s.Now).UTC().Format(time.RFC3339))
			}
		}
	}
	return nil
}

// SnapshotFunc returns a snapshot that has already been asked for, waiting for it if need be.
type SnapshotFunc func(ctx context.Context) (Snapshot, error)

// LateQueries is plain queries of one input, which has waited long to begin.
type LateQueries struct {
	Count  int
	Waited time.Duration
	// Abandoned says that their client has canceled them meanwhile, or has hung up.
	Abandoned bool
}

// Reader runs queries.
type Reader interface {
	Snapshot(ctx context.Context) (Snapshot, error)
	// Read runs a fragment at replicas, and hands each partial result to consume on
	// the calling goroutine. If it returns nil, the results covered every key of
	// the spans exactly once. An error from consume ends the read and is returned.
	// The result is valid only during that call, and nothing of read is kept after this one.
	Read(ctx context.Context, read *Read, consume func(result []byte) error) (ReadStats, error)
}

// Read is a fragment to run over some spans.
type Read struct {
	Snapshot Snapshot
	// Spans are disjoint and in key order.
	Spans []keys.Span
	// Fragment and Args go to scan.Executor. Fragment is the same for every run of
	// a plan.
	Fragment, Args []byte
	// Hash, unless it is 0, stands for Fragment where reads are told apart by their cost.
	Hash uint32
	// Own, if set, takes the place of Args.
	Own OwnRead
	// Ordered asks for results in key order, with few in flight, so that a large
	// answer streams.
	Ordered bool
	// Heavy puts the work in the lane that cannot starve small queries.
	Heavy bool
	// Frozen has the buckets of which it needs all the frozen parts, so that Catalog.CheckMended must pass for each result.
	Frozen []catalog.Buckets
	// Window is how far back from the snapshot it reads, or 0 if it has no bound.
	Window time.Duration
}

// OwnRead is a read that need not be encoded if the node's own copies serve all of it. Then a Reader has it run over
// those, and then calls Consume in place of its own. Otherwise it asks for Args, and reads in the usual way.
type OwnRead interface {
	scan.Runner
	Consume() error
	Args() ([]byte, error)
}

// ReadStats says what a Read asked.
type ReadStats struct {
	Ranges, Nodes int
}

// Writer saves data. A call that returns no error has made its data durable on
// majorities, and visible to every later snapshot.
type Writer interface {
	Corrector
	// WriteReadings may reorder readings, and keeps none of their strings. After an
	// error it is safe to send them all again.
	WriteReadings(ctx context.Context, readings []Reading, options WriteOptions) ([]Rejection, error)
	// StreamReadings starts a bulk load, which waits out the lead only at its end.
	StreamReadings(options WriteOptions) ReadingStream
	// Save applies all the mutations or none. It returns a *ConflictError if a row is not
	// as its mutation expects. The caller must await the stamp before it reports success.
	Save(ctx context.Context, mutations []Mutation, by Author) (topology.Stamp, error)
	// SaveAfter is Save for mutations that must follow something else.
	SaveAfter(ctx context.Context, mutations []Mutation, after Prelude, by Author) (topology.Stamp, error)
	// Barrier takes tables of rows that the catalog has locked. When it returns, each Save that changes one
	// of them is visible, or is applied to no table while the lock lasts, except those of its holder.
	Barrier(ctx context.Context, tables []*catalog.Table) error
	// SetLogging has the ranges of a span log a series table's readings if it has a feed, and else stop. The table is as a version
	// of the catalog has it. When it returns, they log every write that later snapshots lack.
	SetLogging(ctx context.Context, table *catalog.Table, version uint64, span keys.Span) error
	// AwaitVisible returns once every later snapshot is at or above stamp.
	AwaitVisible(ctx context.Context, stamp topology.Stamp) error
}

// Prelude is what comes before a Save. Any field may be zero.
type Prelude struct {
	// Stamp is one that the mutations are stamped above.
	Stamp topology.Stamp
	// Step runs at most once, when every row has been found as expected and is held for the mutations.
	// They are stamped above all that it made visible, and are not applied if it fails. Another writer breaks
	// a hold on stored rows after half a second, and any other hold at once, so they may conflict afterwards.
	Step func() error
}

// AtomicReadings is how many readings a device may have in one write, for all to become visible together.
const AtomicReadings = 100_000

// ReadingStream saves batches in order. It belongs to one goroutine.
type ReadingStream interface {
	// Write is Writer.WriteReadings, except that the readings may not be visible yet.
	Write(ctx context.Context, readings []Reading) ([]Rejection, error)
	// WriteTogether is Write for up to AtomicReadings of one device, which become visible together
	// although they come in several batches. It may go through the batches more than once.
	WriteTogether(ctx context.Context, batches iter.Seq2[[]Reading, error]) ([]Rejection, error)
	// Finish returns once everything written is visible.
	Finish(ctx context.Context) error
}

// Reading is one value of one sensor.
type Reading struct {
	Device keys.Key
	Sensor string
	// Time is in Unix microseconds.
	Time  int64
	Value float64
	Table catalog.TableID
	// Line is the caller's own number for the reading, for use in messages.
	Line int32
	// Detail is nil for an ordinary number. Readings may share one.
	Detail *Detail
}

// Detail is what few readings have.
type Detail struct {
	// Text takes the place of Value if IsText is set, as it must be in a table of text.
	Text   string
	IsText bool
	// Status marks a text that keeps the quality of another reading. Its sender did not count it.
	Status bool
	// Classic is set in a status whose table does not say whose codes it takes.
	Classic Classic
	// Overwrites lets the reading take the place of a stored one, in a table that StoresLate.
	Overwrites bool
	// Reject, if set, sends the reading straight to its table's rejected readings.
	// Why tells its sender more than the reason does.
	Reject RejectReason
	Why    string
}

// Classic is what a status means in OPC DA, if it means something else or nothing elsewhere.
type Classic uint8

// ClassicGood is a code such as 192, and ClassicBad one such as 0, which is good in OPC UA.
const (
	NotClassic Classic = iota
	ClassicGood
	ClassicBad
)

// MaxTextBytes bounds the value of a text reading.
const MaxTextBytes = 64 << 10

// Overwrites reports whether the reading is an upsert's.
func (r *Reading) Overwrites() bool { return r.Detail != nil && r.Detail.Overwrites }

// Text returns the reading's value, if that is text.
func (r *Reading) Text() (text string, isText bool) {
	if r.Detail == nil {
		return "", false
	}
	return r.Detail.Text, r.Detail.IsText
}

// IsStatus reports whether the reading keeps the quality of another.
func (r *Reading) IsStatus() bool { return r.Detail != nil && r.Detail.Status }

// Datum returns the reading's value as its table's column holds it.
func (r *Reading) Datum() types.Value {
	if text, isText := r.Text(); isText {
		return types.NewText(text)
	}
	return types.NewFloat(r.Value)
}

// Rejection is a reading that was kept in its table's rejected readings instead.
type Rejection struct {
	Line   int32
	Reason RejectReason
	// KeptIn names the table of rejected readings that has it, if one does. The writer's catalog may be older than that table.
	KeptIn string
	// Why and Status are those of the reading's Detail.
	Why    string
	Status bool
	// Refused is the reading, if there was no room for it and the write ReturnsRefused.
	Refused *Reading
}

// CountRefused returns how many of the rejections were not kept.
func CountRefused(rejections []Rejection) (count int) {
	for _, r := range rejections {
		if r.Reason == RejectedNoRoom {
			count++
		}
	}
	return count
}

// RejectReason is the text of rejected_readings.reason.
type RejectReason string

// The reasons why a reading cannot join its sensor's others.
const (
	RejectedLate     RejectReason = "late"
	RejectedConflict RejectReason = "conflict"
	RejectedFuture   RejectReason = "future"
	RejectedExpired  RejectReason = "expired"
	// RejectedNoRoom is for a reading of a new sensor, which a node had no memory for. It is not kept at all.
	RejectedNoRoom RejectReason = "memory"
	// RejectedNewSensor is for such a reading that is kept, since its sender cannot send it again.
	// With RejectedStrayDevice its device is new too, and another device keeps it, under a longer name. With RejectedStrayPlant that is StrayHost.
	RejectedNewSensor   RejectReason = "new sensor"
	RejectedStrayDevice RejectReason = "stray device"
	RejectedStrayPlant  RejectReason = "stray plant"
	// RejectedBad is for a reading that its sender marked as bad.
	RejectedBad RejectReason = "bad"
	// RejectedInexact is for one whose value would change if it were stored.
	RejectedInexact RejectReason = "inexact"
	// RejectedStray is for one whose table does not exist. Another table keeps it, under a longer name.
	RejectedStray RejectReason = "stray"
	// RejectedRepeat is for one that its sender may have sent before, and that would then be doubled or undo a deletion.
	RejectedRepeat RejectReason = "repeat"
	// These are for one whose sender cannot tell which sensor it is of, when it was taken, or whether it is good.
	RejectedDoubtfulName   RejectReason = "doubtful name"
	RejectedDoubtfulTime   RejectReason = "doubtful time"
	RejectedDoubtfulStatus RejectReason = "doubtful status"
	// RejectedUnreadable is for the texts in which StrayHost keeps a message that its sender could not turn into readings.
	RejectedUnreadable RejectReason = "unreadable"
	// RejectedGivenUp is for one that only memory had, since a recovery by release 0.4.0 had given up its segment.
	RejectedGivenUp RejectReason = "given up"
)

// Mutation changes one row. A Save has at most one for each row.
type Mutation struct {
	Table  catalog.TableID
	Device keys.Key
	// RowKey is the rest of the primary key, in an encoding that keeps its order.
	RowKey string
	// Old is what the row's newest version must be, visible or not, or nil if there
	// must be none. Only the columns that the stored row has are compared. With Seen it
	// may be empty, and then no value is.
	Old []types.Value
	// Seen, unless it is 0, is a stamp above which an old row must have no version.
	Seen topology.Stamp
	// New holds all the table's columns, or is nil to delete the row.
	New []types.Value
	// Moves says that the old row lives on under another key.
	Moves bool
	// Blind says that the caller needs no values of a row that is in the way. Its Conflict may then have an empty Newest.
	Blind bool
	// Logged adds the change to its table's log. A Writer sets it, by MarkLogged.
	Logged bool
	// StoredExcess is by how many bytes the stored rows that it replaces are larger than usual, if the caller knows. Replicas write those again.
	StoredExcess int
}

// ConflictError lists the mutations that found another row than they expected, or some of them if those rows are large.
// Nothing was written. The caller may work out its changes again from the newest
// rows and commit at once. Before it reports anything that it learned from those
// rows without a later commit, it must await Stamp.
type ConflictError struct {
	Conflicts []Conflict
	Stamp     topology.Stamp
	// GiveUp, unless it is nil, is for a caller that will not commit again. Others may otherwise wait half a second for it to.
	GiveUp func()
}

// Conflict is the newest version of one mutation's row, or nil if there is none.
type Conflict struct {
	Mutation int
	Newest   []types.Value
	// Stamp is that of Newest.
	Stamp topology.Stamp
	// Moved says that the row which the mutation has Seen may be under another key by now.
	Moved bool
}

func (*ConflictError) Error() string { return "a row was changed by another transaction" }

// Schema holds the catalog and cluster time.
type Schema interface {
	// Catalog returns the newest catalog that this node has, without waiting.
	Catalog() *catalog.Catalog
	// ChangeCatalog lets edit change a deep copy of the newest catalog, and stores
	// it as the next version. edit may run more than once.
	ChangeCatalog(ctx context.Context, edit func(*catalog.Catalog) error) error
	// Now returns cluster wall time in Unix microseconds, without waiting.
	Now() int64
}
