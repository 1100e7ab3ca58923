package feed

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/topology"
)

// Position says that a reader has all the changes up to Stamp, as a snapshot at ReadAt showed them. The zero Position has none.
type Position struct {
	Stamp, ReadAt topology.Stamp
	// Part, unless it is 0, says that it also has that many rows of the next stamp. Those that it is not shown count too.
	Part uint32
}

// amongPresent is the Part of a reader who has only some of the present rows. Those have no order, so nothing can follow on.
const amongPresent = math.MaxUint32

// PositionOf returns that of a reader who has all of a snapshot.
func PositionOf(s backend.Snapshot) Position { return Position{Stamp: s.Stamp, ReadAt: s.Stamp} }

// AmongPresent returns that of a reader who has begun on the rows of a snapshot.
func AmongPresent(s backend.Snapshot) Position { return Position{s.Stamp - 1, s.Stamp, amongPresent} }

// last returns the highest stamp of which the reader has anything.
func (p Position) last() topology.Stamp {
	if p.Part != 0 {
		return p.Stamp + 1
	}
	return p.Stamp
}

// Format returns the text of a position. Those that one reader gets sort in their order, and those of one commit start with the same 16 digits.
func (f Feed) Format(p Position) string { return string(appendPosition(nil, p, f.tagOf(p))) }

func appendPosition(dst []byte, p Position, tag uint32) []byte {
	var digits [8]byte
	dst = hex.AppendEncode(dst, binary.BigEndian.AppendUint64(digits[:0], uint64(p.last())))
	if p.Part != 0 {
		// This sign sorts before the dash of the whole commit.
		dst = hex.AppendEncode(append(dst, '+'), binary.BigEndian.AppendUint32(digits[:0], p.Part))
	}
	dst = hex.AppendEncode(append(dst, '-'), binary.BigEndian.AppendUint32(digits[:0], tag))
	return strconv.AppendUint(append(dst, '-'), uint64(p.ReadAt-p.last()), 16)
}

// tagOf ends a position within a commit once a column is dropped. That can hide the second half of an update whose first has been shown.
func (f Feed) tagOf(p Position) uint32 {
	tag := f.tag
	for i := 0; p.Part != 0 && i < len(f.Table.Columns); i++ {
		if f.Table.Columns[i].Hidden {
			tag++
		}
	}
	return tag
}

const startAgain = "Call shoal.changes with after => NULL, put its rows in the place of what you have, and go on from their position."

// Parse undoes Format.
func (f Feed) Parse(text string) (p Position, err error) {
	text = strings.TrimSpace(text)
	var later topology.Stamp
	var tag uint32
	if strings.Contains(text, "+") {
		_, err = fmt.Sscanf(text, "%16x+%8x-%8x-%x", &p.Stamp, &p.Part, &tag, &later)
		p.Stamp--
	} else {
		_, err = fmt.Sscanf(text, "%16x-%8x-%x", &p.Stamp, &tag, &later)
	}
	isWholeFeeds := f.IsShare && p.Part == 0 && tag == f.wholeTag
	switch p.ReadAt = p.last() + later; {
	case err != nil || p.ReadAt < p.Stamp || string(appendPosition(nil, p, tag)) != text:
		err := sqlstate.Errorf(pgerrcode.InvalidParameterValue, "%.80q is not a position", text)
		err.Hint = "Give the position of the last row that shoal.changes returned, NULL to start with the present rows, or 'now' to start without them."
		return p, err
	case p.Part == amongPresent:
		err := sqlstate.Errorf(sqlstate.SnapshotTooOld, "the position is that of one of the present rows, and others may have followed it")
		err.Hint = "Read all that shoal.changes returns for after => NULL, and go on from its last row, which has a diff of 0."
		return p, err
	case tag != f.tagOf(p) && !isWholeFeeds:
		return p, f.errEnded()
	}
	return p, nil
}
