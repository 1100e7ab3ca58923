package legacy

import (
	"errors"

	"shoal/internal/storage/disk"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Gap is a span whose archived blocks a range may lack.
type Gap struct {
	span keys.Span
	// appends is that of the snapshot that left the gap. A peer needs as many.
	appends uint64
	// since is a time before which the range lacks no block's end.
	since int64
	// from is the key of the next block to ask for. After a restart it is nil again.
	from []byte
	// hole says that the range has pulled these blocks, or should have had them, and is known to lack some.
	hole bool
	// lost holds the keys of a hole that a damaged disk may have lost. unmet holds those before from that
	// the peers had lost too, which are the next hole's.
	lost, unmet keyspace.Runs
	// doubted says that a hole may have blocks which are not among lost, and which the audit may not see. unproven says
	// that some blocks before from came from a peer which could not settle that, so the next hole is doubted.
	doubted, unproven bool
}

func readGaps(db *disk.DB, kind byte, id topology.RangeID) (gaps []Gap, _ error) {
	record, err := db.Lookup(keyspace.RangeKey(kind, id))
	in := wire.NewReader(record)
	for in.Len() > 0 {
		g := readExtent(&in)
		if g.hole = kind == keyspace.KindHole; g.hole {
			g.readLoss(&in)
		}
		gaps = append(gaps, g)
	}
	return gaps, errors.Join(err, in.Err())
}

// appendExtent appends all but from.
func (g Gap) appendExtent(dst []byte) []byte {
	return wire.AppendInt(wire.AppendUint(keys.AppendSpan(dst, g.span), g.appends), g.since)
}

// appendRecord appends what is saved of a gap.
func (g Gap) appendRecord(dst []byte) []byte {
	if dst = g.appendExtent(dst); !g.hole {
		return dst
	}
	return g.appendLoss(dst)
}

// appendLoss appends what a hole is known or feared to lack.
func (g Gap) appendLoss(dst []byte) []byte {
	return wire.AppendBool(wire.AppendBool(g.lost.Append(dst), g.doubted), false)
}

// readLoss skips the last flag, by which releases up to 0.5.0 excused a doubt without a silent voter. The doubt stands.
func (g *Gap) readLoss(in *wire.Reader) {
	g.lost, g.doubted, _ = keyspace.ReadRuns(in), in.Bool(), in.Bool()
}

// rewound returns the gap as it was before its pull began.
func (g Gap) rewound() Gap {
	g.from, g.unmet, g.unproven = nil, nil, false
	return g
}

func readExtent(in *wire.Reader) Gap {
	return Gap{span: keys.ReadSpan(in), appends: in.Uint(), since: in.Int()}
}

func (g Gap) append(dst []byte) []byte { return wire.AppendBytes(g.appendExtent(dst), g.from) }

func readGap(in *wire.Reader) Gap {
	g := readExtent(in)
	g.from = in.Bytes()
	return g
}
