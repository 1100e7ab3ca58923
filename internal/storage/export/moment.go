package export

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"time"

	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/version"
	"shoal/internal/values/wire"
)

// Moment is where a snapshot stands in the logs of its tables.
type Moment struct {
	Cluster string         `json:"cluster"`
	Stamp   topology.Stamp `json:"stamp"`
	Tables  []LoggedTable  `json:"tables"`
	// Accounts is a digest of the users and tokens. From version 8 it starts with finalized.
	Accounts string `json:"accounts"`
	// Version is the cluster's, from 8 on. The backup command of release 0.6.0 drops it.
	Version version.Cluster `json:"version,omitempty"`
}

// finalized stands in a field that release 0.6.0 copies into its backups, and only ever compares.
const finalized = "8:"

// SetAccounts takes their digest, once the Version is set.
func (m *Moment) SetAccounts(digest [sha256.Size]byte) {
	if m.Accounts = hex.EncodeToString(digest[:]); m.Version >= version.V8 {
		m.Accounts = finalized + m.Accounts
	}
}

// IsOfVersion8 reports whether its cluster had that version or a later one, whichever program has kept it. It may be nil.
func (m *Moment) IsOfVersion8() bool { return m != nil && strings.HasPrefix(m.Accounts, finalized) }

// LoggedTable is one of a moment's.
type LoggedTable struct {
	Name string          `json:"name"`
	ID   catalog.TableID `json:"id"`
	// Layout is the same for as long as the table's rows are exported alike.
	Layout string `json:"layout"`
	// Position is empty unless all later changes are logged.
	Position string `json:"position,omitempty"`
	// Closed says that the table is being restored. It then has no position.
	Closed bool `json:"closed,omitempty"`
	// From is the time of the oldest reading that counts, or of the arrival of the oldest rejected one.
	From int64 `json:"from"`
}

// Mark is what a following backup leaves in its cluster after a moment.
type Mark struct {
	Follower string         `json:"follower"`
	Stamp    topology.Stamp `json:"stamp"`
	// Place has the moments up to the time Saved.
	Place string    `json:"place"`
	Saved time.Time `json:"saved"`
}

// LogCursor stands for some of a table's changes after a position, and up to a stamp. It is of use on any node, in any later snapshot.
type LogCursor struct {
	Table            catalog.TableID
	Layout, Position string
	Through          topology.Stamp
	// Span is zero for all devices. The changes of its first start at Stamp and Key.
	Span  keys.Span
	Stamp topology.Stamp
	Key   string
}

// Append encodes the cursor.
func (c LogCursor) Append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendBytes(wire.AppendBytes(wire.AppendUint(dst, c.Table), c.Layout), c.Position), c.Through)
	return wire.AppendBytes(wire.AppendUint(keys.AppendSpan(dst, c.Span), c.Stamp), c.Key)
}

// ReadLogCursor undoes LogCursor.Append.
func ReadLogCursor(in *wire.Reader) LogCursor {
	return LogCursor{catalog.TableID(in.Uint()), in.Text(), in.Text(), topology.Stamp(in.Uint()), keys.ReadSpan(in), topology.Stamp(in.Uint()), in.Text()}
}

// AppendSweptHead starts the page of a cursor, with the cursors for all that it lacks. Its changes follow.
func AppendSweptHead(dst []byte, rest []LogCursor) []byte {
	dst = wire.AppendUint(dst, len(rest))
	for _, c := range rest {
		dst = c.Append(dst)
	}
	return dst
}

// ReadSweptHead undoes AppendSweptHead.
func ReadSweptHead(page []byte) (rest []LogCursor, changes []byte, _ error) {
	in := wire.NewReader(page)
	return readList(&in, ReadLogCursor), in.Take(in.Len()), in.Err()
}

// A page of a log is the position that follows it, whether the snapshot has more, and then its changes.

// Change is what came or went at a stamp: a pack of readings, or one row in the binary format of COPY.
type Change struct {
	Stamp topology.Stamp
	Went  bool
	Data  []byte
}

// AppendLogHead starts a page.
func AppendLogHead(dst []byte, next string, hasMore bool) []byte {
	return wire.AppendBool(wire.AppendBytes(dst, next), hasMore)
}

// Append adds the change to a page.
func (c Change) Append(dst []byte) []byte {
	return wire.AppendBytes(wire.AppendBool(wire.AppendUint(dst, c.Stamp), c.Went), c.Data)
}

// ReadLogHead undoes AppendLogHead.
func ReadLogHead(page []byte) (next string, hasMore bool, changes []byte, _ error) {
	in := wire.NewReader(page)
	return in.Text(), in.Bool(), in.Take(in.Len()), in.Err()
}

// EachChange undoes Change.Append.
func EachChange(changes []byte, visit func(Change) error) error {
	in := wire.NewReader(changes)
	for in.Len() > 0 {
		c := Change{topology.Stamp(in.Uint()), in.Bool(), in.Bytes()}
		if in.Err() != nil {
			break
		}
		if err := visit(c); err != nil {
			return err
		}
	}
	return in.Err()
}
