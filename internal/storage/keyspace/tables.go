package keyspace

import (
	"math"

	"shoal/internal/values/catalog"
)

// The store's own tables have one of the top three bits of their numbers set:
//
//	001  a LayerTable          100  a RollupTable
//	010  a PackMarker          101  the RollupTable of a LayerTable
//	011  a GuardMarker         110  an IdleTable
//	                           111  the row tables below, or a LoggingMarker

// RequestTable is the row table that holds the records of requests.
const RequestTable catalog.TableID = math.MaxUint32

// SpillTable is the row table that holds the older versions that rows have spilled.
const SpillTable = RequestTable - 1

// StagedTable is the row table that holds Stages until their Reveal, and then its outcome, and sensors' reliances. They lie
// with their device, so they follow splits, merges and snapshots, and they expire by themselves.
const StagedTable = SpillTable - 1

// RollupTable returns the number under which a series table's rollups are kept. To all
// but their reader and writer, they are the blocks of another table.
func RollupTable(table catalog.TableID) catalog.TableID { return table | 1<<31 }

// BlockTables lists the numbers under which a series table keeps blocks.
func BlockTables(table catalog.TableID) []catalog.TableID {
	return []catalog.TableID{table, RollupTable(table), LayerTable(table), RollupTable(LayerTable(table))}
}

// LayerBit is set in a LayerTable. Users' tables are below it.
const LayerBit = 1 << 29

// LayerTable returns the number under which a series table keeps its further layers, and its
// corrections as hidden rows.
func LayerTable(table catalog.TableID) catalog.TableID { return table | LayerBit }

// IsLayerTable tells a LayerTable from users' tables, and from the store's own above it.
func IsLayerTable(table catalog.TableID) bool { return table/LayerBit == 1 }

// LayerOwner undoes LayerTable, and returns any other table as it is.
func LayerOwner(table catalog.TableID) catalog.TableID {
	if IsLayerTable(table) {
		return table - LayerBit
	}
	return table
}

// PackBit is set in a PackMarker.
const PackBit = 1 << 30

// PackMarker returns the number that a range lists among its tables once that table may have packs.
func PackMarker(table catalog.TableID) catalog.TableID { return table | PackBit }

// IsPackMarker reports whether a number is a PackMarker or a GuardMarker.
func IsPackMarker(table catalog.TableID) bool { return table/PackBit == 1 }

// GuardMarker returns the number that a range lists among its tables once it remembers that
// table's deletions for command.RejectLifetime. Unlike PackMarker, all replicas list it alike.
func GuardMarker(table catalog.TableID) catalog.TableID { return PackMarker(LayerTable(table)) }

const idleBits = 0b110 * LayerBit

// IdleTable returns the number under which a series table lists the sensors that have left memory, as hidden rows.
func IdleTable(table catalog.TableID) catalog.TableID { return table | idleBits }

// IsIdleTable tells an IdleTable from all others.
func IsIdleTable(table catalog.TableID) bool { return table/LayerBit == idleBits/LayerBit }

// IdleOwner undoes IdleTable.
func IdleOwner(table catalog.TableID) (owner catalog.TableID, isIdle bool) {
	return table % LayerBit, IsIdleTable(table)
}

// logBit is set in a LogTable. catalog.SequenceTable has it too, but is the log of no table.
const logBit = 1 << 28

// CanLog reports whether a table is a user's, and so may have a LogTable.
func CanLog(table catalog.TableID) bool { return table != 0 && table < logBit }

// LogTable returns the row table that holds the log of a table's changes.
func LogTable(table catalog.TableID) catalog.TableID { return table | logBit }

// LogOwner undoes LogTable.
func LogOwner(table catalog.TableID) (owner catalog.TableID, isLog bool) {
	return table - logBit, table > logBit && CanLog(table-logBit)
}

// IsLogTable tells a LogTable from all others.
func IsLogTable(table catalog.TableID) bool {
	_, isLog := LogOwner(table)
	return isLog
}

const loggingBits = 0b111 * LayerBit

// LoggingMarker returns the number that a range lists among its tables while it logs the readings of one.
func LoggingMarker(table catalog.TableID, ofTexts bool) catalog.TableID {
	if ofTexts {
		table |= logBit
	}
	return table | loggingBits
}

// LoggingOwner undoes LoggingMarker.
func LoggingOwner(table catalog.TableID) (owner catalog.TableID, isMarker bool) {
	return table % logBit, table > loggingBits && table < StagedTable
}
