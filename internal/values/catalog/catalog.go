// Package catalog describes a cluster's tables, views, users and settings.
//
// A published Catalog is immutable, and any goroutine may read it. A change
// edits a copy, which the meta range stores as JSON under the next version.
package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
	"shoal/internal/values/topology"
	"shoal/internal/values/types"
	"shoal/internal/values/version"
)

// Catalog is one version of everything that statements are planned against.
type Catalog struct {
	Version uint64
	// ClusterVersion says what nodes may send and store. It never falls.
	ClusterVersion version.Cluster
	NextTableID    TableID
	Tables         map[string]*Table
	Views          map[string]*View
	Users          map[string]*User
	Tokens         map[string]*Token
	Settings       Settings
	// Skipped has the spans of ids that release 0.5.0 left to a history which the meta range may have lost. It is never changed.
	Skipped []IDSpan `json:",omitzero"`
	// Retentions has those of the tables in which anything expires, or has expired.
	Retentions map[TableID]Retention
	// Freezes has those of the roll-ups whose tables have given up readings since they were made, by their frozen tables.
	Freezes map[TableID]Freeze `json:",omitempty"`
	// Cuts has those of the same roll-ups. It needs cluster version 6.
	Cuts map[TableID]Cuts `json:",omitempty"`
	// Mendings is replaced, not changed. The parts of all that have ended were stored at or below Mended. Both need cluster version 6.
	Mendings []Mending      `json:",omitempty"`
	Mended   topology.Stamp `json:",omitzero"`
	// Gaps has what mendings could not bring back. It needs cluster version 6, and is replaced, not changed.
	Gaps []Gap `json:",omitempty"`
	// FeedExpiries has those of the tables with a Feed. It is replaced, not changed.
	FeedExpiries map[TableID]FeedExpiry `json:",omitempty"`
	// FeedsRestarted is when a recovery last ended the positions of all feeds, in Unix microseconds. It needs cluster version 7.
	FeedsRestarted int64 `json:",omitzero"`
	// GivingUp says that a recovery is giving up history, which no feed shows as a change. It needs cluster version 8.
	GivingUp bool `json:",omitzero"`
	// Holds has the oldest snapshot of each node that has had one in use for long.
	Holds map[topology.NodeID]Hold `json:",omitempty"`
	// Backups has the running ones, for which segments are kept. It is replaced, not changed.
	Backups map[string]Hold `json:",omitempty"`
	// BackupTimes has those of the last few that were taken. It needs cluster version 6, and is replaced, not changed.
	BackupTimes []int64 `json:",omitzero"`
	// Restoring has the tables that only their restore may use. It is replaced, not changed.
	Restoring []TableID `json:",omitempty"`
	// Pending has the transactions that hold locks, or are committing definitions, each under a random number.
	Pending map[uint64]*Pending `json:",omitempty"`
	// Bins is where release 0.4.0 kept sealed segments. Nothing reads it, but catalogs have it.
	Bins [][]topology.NodeID `json:",omitempty"`
	// Archives only grows. The cluster writes to the last.
	Archives []Archive `json:",omitempty"`
	// ArchiveSigns has the newest names under which the cluster has shown in its archives that it uses them. It is replaced, not changed.
	ArchiveSigns []string `json:",omitempty"`
	// ArchiveSites has where the meta range's voters ran when the last archive was known to be the cluster's own. It is replaced, not changed.
	ArchiveSites map[topology.NodeID]string `json:",omitempty"`
	// ArchiveKeeps is the ArchivedPeriods of that time. It is replaced, not changed.
	ArchiveKeeps map[TableID]time.Duration `json:",omitempty"`
	// ArchivesClaimed is the time of the last ClaimArchives, in Unix microseconds.
	ArchivesClaimed int64 `json:",omitempty"`
	// CountersInDoubt says that a recovery may have set the counters of sequences back behind values that are in use.
	CountersInDoubt bool `json:",omitempty"`
	// ColumnsInDoubt says that a recovery may have lost columns whose values rows still have. No table can gain one meanwhile.
	ColumnsInDoubt bool `json:",omitempty"`
	// Events says what the edit under way has done to readings. It is not stored.
	Events []Event `json:"-"`

	// byID holds the tables too, unless the catalog may still be edited.
	byID map[TableID]*Table
}

// TableID names a table's data. It is never reused.
type TableID uint32

// TableKind says how a table is stored.
type TableKind uint8

const (
	// RowTable has a primary key that starts with plant, line and device.
	RowTable TableKind = iota
	// SeriesTable has exactly the columns plant, line, device, a sensor, a
	// timestamp and a value, in that order, and only appends.
	SeriesTable
	// GlobalTable has no device key. Its rows lie under keys.Global.
	GlobalTable
)

// Table is a table's definition.
type Table struct {
	ID       TableID
	Name     string
	Kind     TableKind
	Columns  []Column
	Comments Comments `json:",omitempty"`
	// PrimaryKey holds positions in Columns.
	PrimaryKey []int
	// Rejected is the row table that keeps the readings which a series table
	// turns away. Its columns are plant, line, device, sensor, timestamp, value,
	// reason and received_at, and the first six are its primary key.
	Rejected TableID
	// Text is the series table that keeps the strings which are sent to one of numbers, or 0.
	Text TableID
	// Source is the series table that a roll-up reads, if this one keeps that roll-up's frozen parts. It then has no companions.
	Source TableID `json:",omitempty"`
	// Backfill lets an admin add readings to a series table behind their sensors' newest.
	// It is off by default, since it waives the promise that readings appear in timestamp order. Turn it on to load
	// history or rejected readings: 1.6 million a second beside the full load. See journal/corrections.md.
	Backfill bool `json:",omitempty"`
	// StoresLate lets any writer do so, and lets an upsert correct a value. A replay after an outage then needs no operator. It is
	// off by default, since it waives the order of readings. Turn it on if senders replay. See journal/late-readings.md.
	StoresLate bool `json:",omitempty"`
	// ArchiveAfter is the age at which a series table's segments move to the archive, or 0. History can then outgrow the disks.
	// It is off by default, since it needs a bucket, and a first read from there takes hundreds of milliseconds in place of a few.
	// Turn it on for history that is long and seldom read. See journal/bucket.md.
	ArchiveAfter time.Duration `json:",omitempty"`
	// ReorderWindow is how long a series table's readings wait at their leader for older ones. It is off by default, since every
	// write then takes that much longer. Turn it on for senders whose requests overlap. See journal/reorder-window.md.
	ReorderWindow time.Duration `json:",omitempty"`
	// ByPlant gives those who are limited to plants their plants' rows of a small table that HasPlantKey. It is off by default,
	// so that no upgrade, restore or renaming opens a table. Turn it on for shifts and the like. See journal/oee-that-lasts.md.
	ByPlant bool `json:",omitempty"`
	// QualityCodes says how the numeric statuses that are sent to a series table are read.
	QualityCodes quality.Codes `json:",omitempty"`
	// GoodStatuses has the senders' own words for a sound reading. It needs cluster version 8.
	GoodStatuses quality.GoodList `json:",omitempty"`
	Readers      Readers          `json:",omitempty"`
	Feed         Feed             `json:",omitzero"`
	Rules        Rules            `json:",omitzero"`
	// FirstID, unless it is 0, is the id that it had before it was first emptied or stored again. It needs cluster version 8.
	FirstID TableID `json:",omitzero"`
	// Emptied needs cluster version 8.
	Emptied Emptying `json:",omitzero"`
	// Formers has the newest, oldest first. It needs cluster version 8, and is replaced, not changed.
	Formers []Former `json:",omitempty"`
	// Owed has the statements of the rules that its restore is yet to make. It needs cluster version 8, and is replaced, not changed.
	Owed []string `json:",omitempty"`
	// IsEntries marks the table of an index's entries, which bears the name of the index's table. No stored table has it.
	IsEntries bool `json:"-"`
}

// The positions of a series table's columns.
const (
	PlantColumn = iota
	LineColumn
	DeviceColumn
	SensorColumn
	TimeColumn
	ValueColumn
)

// DeviceKeyLength is the number of columns in a device key.
const DeviceKeyLength = 3

// Key returns where a row lies: its device, and the rest of its primary key in an
// encoding that keeps its order. No column of the key may be NULL.
func (t *Table) Key(row []types.Value) (device keys.Key, rowKey string) {
	device, rest := keys.Global, t.PrimaryKey
	if t.Kind != GlobalTable {
		device = keys.Device(row[rest[0]].Text(), row[rest[1]].Text(), row[rest[2]].Text())
		rest = rest[DeviceKeyLength:]
	}
	encoded := make([]byte, 0, 64)
	for _, position := range rest {
		encoded = types.AppendKey(encoded, row[position])
	}
	return device, string(encoded)
}

// HasHiddenKey reports whether the table was created without a primary key.
func (t *Table) HasHiddenKey() bool { return t.Columns[t.PrimaryKey[0]].Hidden }

// DroppedName is that of each hidden column which was dropped.
const DroppedName = "(dropped)"

// DroppedColumns returns their positions.
func (t *Table) DroppedColumns() (positions []int) {
	for i := range t.Columns {
		if t.Columns[i].Hidden && t.Columns[i].Name == DroppedName {
			positions = append(positions, i)
		}
	}
	return positions
}

// Widen returns a stored row with the columns that were added after it was stored.
func (t *Table) Widen(row []types.Value) []types.Value {
	row = slices.Clip(row)
	for len(row) < len(t.Columns) {
		row = append(row, t.Columns[len(row)].Missing)
	}
	return row
}

// Column is a column's definition.
type Column struct {
	Name string
	Type types.Type
	// Modifiers are the numbers in a type such as numeric(10, 2).
	Modifiers []int64 `json:",omitzero"`
	NotNull   bool    `json:",omitzero"`
	// Hidden marks the generated key of a table that was created without one, or a column
	// that was dropped or that a recovery lost. Users cannot see or name it.
	Hidden bool `json:",omitzero"`
	// Default is the text of an SQL expression, or empty.
	Default string `json:",omitzero"`
	// Missing is the value in rows that were stored before the column was added.
	Missing types.Value `json:",omitzero"`
	// Sequence gives the default of a serial or identity column.
	Sequence *Sequence `json:",omitzero"`
	// Shape makes the column read as a text with the types.Kind of each value in the stored row. No stored table has one.
	Shape bool `json:"-"`
}

// View is a named query.
type View struct {
	// ID comes from the same counter as the tables'.
	ID       TableID
	Name     string
	Query    string
	Comments Comments `json:",omitempty"`
	Columns  []Column
	// Uses names the tables and views that Query reads. Each has the number of
	// columns that it had when the view was made, which is all that the view sees.
	Uses    map[string]int
	Readers Readers `json:",omitempty"`
	// Revised says that it was made at cluster version 7 or later, and without FunctionsOption.
	Revised bool    `json:",omitzero"`
	Refresh Refresh `json:",omitzero"`
}

// Settings are the cluster's settings.
type Settings struct {
	Balancing bool
	Lead      time.Duration
	MaxFuture time.Duration
	// AuditRetention is 0 until it is set.
	AuditRetention time.Duration   `json:",omitzero"`
	Timeouts       TimeoutSettings `json:",omitzero"`
	// Archive is empty, or the address of the last of the catalog's Archives.
	Archive string `json:",omitzero"`
	// BackupChanges is the Feed.Backup of every table. It needs cluster version 7. It lets a backup follow the cluster, and is off by
	// default for what a Feed costs. shoal backup --follow turns it on. See journal/undo.md.
	BackupChanges time.Duration `json:",omitzero"`
	// RepairRate is 0 until it is set.
	RepairRate int64 `json:",omitzero"`
	// DatabaseAliases are further names of the database, and Buckets the names that posts may have.
	// Both need cluster version 7, and are replaced, not changed.
	DatabaseAliases, Buckets []string `json:",omitempty"`
	// BucketsOpenUntil is the time, in Unix microseconds, up to which an upgraded cluster adds any name to Buckets.
	BucketsOpenUntil int64 `json:",omitzero"`
}

// RepairBytes returns how many bytes of segments a node fetches in a second, at most, to replace lost copies.
func (s Settings) RepairBytes() int64 { return cmp.Or(s.RepairRate, 256<<20) }

// AuditPeriod returns how long the audit log keeps an entry.
func (s Settings) AuditPeriod() time.Duration { return cmp.Or(s.AuditRetention, 400*24*time.Hour) }

// New returns a catalog with no tables or users, and the default settings.
func New() *Catalog {
	return &Catalog{
		ClusterVersion: version.Own().Newest,
		NextTableID:    1,
		Tables:         map[string]*Table{},
		Views:          map[string]*View{},
		Users:          map[string]*User{},
		Tokens:         map[string]*Token{},
		Settings:       DefaultSettings(),
	}
}

// NewID returns an id that no table, view or user has had.
func (c *Catalog) NewID() TableID {
	c.NextTableID++
	return c.NextTableID - 1
}

// Clone returns a copy that can be edited. A table can get more columns, or a new list of them,
// but those that it has are shared.
func (c *Catalog) Clone() *Catalog {
	clone := *c
	clone.byID, clone.Freezes, clone.Cuts = nil, maps.Clone(c.Freezes), maps.Clone(c.Cuts)
	clone.Retentions, clone.Holds, clone.Pending = maps.Clone(c.Retentions), maps.Clone(c.Holds), maps.Clone(c.Pending)
	clone.Tables, clone.Views = cloneEntries(c.Tables), cloneEntries(c.Views)
	clone.Users, clone.Tokens = cloneEntries(c.Users), cloneEntries(c.Tokens)
	for _, table := range clone.Tables {
		table.Columns = slices.Clip(table.Columns)
	}
	return &clone
}

func cloneEntries[T any](entries map[string]*T) map[string]*T {
	clone := make(map[string]*T, len(entries))
	for name, entry := range entries {
		clone[name] = new(*entry)
	}
	return clone
}

// TableByID returns the table with the given id, or nil if it has been dropped. It may be a pending one, or an index's entries.
func (c *Catalog) TableByID(id TableID) *Table {
	if table := c.byID[id]; table != nil {
		return table
	}
	if c.byID == nil {
		for _, table := range c.Tables {
			if found := table.stored(id); found != nil {
				return found
			}
		}
		for _, view := range c.Views {
			if table := view.tableByID(id); table != nil {
				return table
			}
		}
	}
	return c.pendingTable(id)
}

// DefaultSettings returns the settings of a new cluster.
func DefaultSettings() Settings {
	return Settings{Balancing: true, Lead: 75 * time.Millisecond, MaxFuture: 5 * time.Minute}
}
