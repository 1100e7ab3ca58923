package backend

import (
	"context"
	"time"

	"shoal/internal/values/topology"
)

// ReceiptLead and ReceiptReach are how long before and after a line's time its receipt is looked for.
// The first is short, so that a sender whose numbers start again meets none of its former ones.
const (
	ReceiptLead  = 999 * time.Microsecond
	ReceiptReach = 100 * time.Millisecond
)

// WriteOptions is who writes some readings, and what they have done ahead of that. The zero value is for the node's own writes.
type WriteOptions struct {
	By Author
	// Snapshot was taken after the request arrived, and only a moment ago. That spares the write a read of the clock.
	Snapshot *Snapshot
	// Since, unless it is 0, is the stamp at which the request began, or read what it writes. It undoes no DELETE after that.
	Since topology.Stamp
	// Undated, unless it is 0, is the cluster time at which a request arrived whose readings may have been saved before.
	// It brings back no reading that was deleted or truncated after HeldSince or, if that is 0, deleted shortly before.
	Undated   int64
	HeldSince topology.Stamp
	// ReceiptKey, unless it is empty, is that of the text fields which tell their lines from all others of their sensors within ReceiptReach.
	// From cluster version 8, a line takes the time at which such a text of its own is stored.
	ReceiptKey string
	// Charge, if it is set, is asked before WriteTogether holds that many bytes of one device at once.
	Charge func(bytes int) error
	// Turn spares the first batch its wait for room.
	Turn Turn
	// Commits says that it ends a transaction, whose statements have read the same ranges. Those reads must not start a lead, which it would then wait out.
	Commits bool
	// FromRejected says that the readings are kept as rejected already. Those that cannot be saved are only reported.
	FromRejected bool
	// WithStatuses says that each reading which has a status comes with it, under the same Line.
	WithStatuses bool
	// OnlyStatuses says that all readings are statuses, whose values follow. None is saved beside a stored value that has none.
	OnlyStatuses bool
	// ReturnsRefused asks for Rejection.Refused, which WriteTogether never gives.
	ReturnsRefused bool
	// Deferred, unless it is nil, is shared by the writes of a request whose sender will send the refused readings again.
	Deferred *DeferredSensors
}

// Turn is a request's place among those that a node lets in at a time. The zero value is none.
type Turn struct {
	Pass interface{ Leave() }
	// Timed means that the wait for it is part of the request's age.
	Timed bool
	// HeldUp is the part of that wait which was for the cluster, and not for other requests.
	HeldUp time.Duration
}

// Leave gives up the place, unless a write has already.
func (t Turn) Leave() {
	if t.Pass != nil {
		t.Pass.Leave()
	}
}

// AwaitTurn returns once the node has room for about that many readings of that age, like the sample, or why it has none.
// So a request can wait before it is decoded. The caller must Leave.
type AwaitTurn func(ctx context.Context, readings int, age time.Duration, sample ...Reading) (Turn, error)
