package rowtxn

import (
	"bytes"

	"shoal/internal/storage/changelog"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/rows"
	"shoal/internal/values/topology"
)

func logID(row keyspace.RowID, stamp topology.Stamp) keyspace.RowID {
	return keyspace.RowID{Table: keyspace.LogTable(row.Table), Device: row.Device, Key: changelog.Key(stamp, row.Key)}
}

// putLog stores an entry or a notice, or removes it for all readers if it is nil.
func (r Range) putLog(row keyspace.RowID, stamp topology.Stamp, encoded []byte) {
	var chain rows.Chain
	if encoded != nil {
		chain.Add(rows.Version{Stamp: stamp, Row: encoded})
		r.WillLog(row.Table, row.Device, stamp)
	}
	r.Put(logID(row, stamp), &chain, r.Stamp)
}

// logEntry logs a commit's change of a row. The commits of one stamp share an entry, as they do a version.
func (r Range) logEntry(row keyspace.RowID, stamp topology.Stamp, e changelog.Entry, mayShare bool) {
	if r.Dropped(row.Table) {
		return
	}
	var earlier []byte
	if mayShare {
		chain := r.Get(logID(row, stamp))
		earlier = chain.At(stamp)
	}
	if earlier != nil {
		first, err := changelog.DecodeEntry(earlier)
		r.Note(err)
		e.Old = first.Old
	}
	if !bytes.Equal(e.Old, e.New) {
		r.putLog(row, stamp, e.Encode())
	} else if earlier != nil {
		r.putLog(row, stamp, nil)
	}
}

// logIntent logs the intent that a chain has just got.
func (c *changer) logIntent(row keyspace.RowID, chain *rows.Chain) {
	if e := (changelog.Entry{Old: chain.At(c.Stamp), New: chain.Intent.Row}); !c.Dropped(row.Table) && !bytes.Equal(e.Old, e.New) {
		c.putLog(row, changelog.Pending, changelog.Notice{Request: c.Request, Stamp: c.Stamp, Entry: e}.Encode())
	}
}

// logOutcome ends the notice of a row's intent, if it has one.
func (c *changer) logOutcome(row keyspace.RowID, decision command.Decision) {
	if !keyspace.CanLog(row.Table) || !c.Holds(keyspace.LogTable(row.Table)) {
		return
	}
	chain := c.Get(logID(row, changelog.Pending))
	if chain.Empty() {
		return
	}
	notice, err := changelog.DecodeNotice(chain.At(c.Stamp))
	if c.Note(err); notice.Commits(decision) {
		c.logEntry(row, decision.Stamp, notice.Entry, false)
	}
	c.putLog(row, changelog.Pending, nil)
}
