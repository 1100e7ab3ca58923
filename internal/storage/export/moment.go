package export

import (
	"shoal/internal/values/catalog"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Moment is where a snapshot stands in the logs of its tables.
type Moment struct {
	Cluster string         `json:"cluster"`
	Stamp   topology.Stamp `json:"stamp"`
	Tables  []LoggedTable  `json:"tables"`
	// Accounts is a digest of the users and tokens.
	Accounts string `json:"accounts"`
}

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
