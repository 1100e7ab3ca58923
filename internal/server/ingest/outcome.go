package ingest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
)

// Outcome is what became of a post's readings. A status counts only if it was turned away and its reading was not.
type Outcome struct {
	Saved    int `json:"saved"`
	Rejected int `json:"rejected"`
	// Refused counts the readings that no node had the memory for, and Malformed counts lines.
	Refused   int `json:"refused,omitempty"`
	Malformed int `json:"malformed"`
	// Deferred counts the lines that can still be saved, once there is the memory, the table or the right for them.
	// DeferredLines has their numbers if the post is Itemized, and DeferredFor says what one of them waits for.
	Deferred      int    `json:"deferred,omitempty"`
	DeferredLines []int  `json:"deferred_lines,omitempty"`
	DeferredFor   string `json:"deferred_for,omitempty"`
	// MalformedLines has the numbers of the malformed ones if the post is Itemized.
	MalformedLines []int `json:"malformed_lines,omitempty"`
	// Lines holds the first few that went wrong, in order. One that its sender marked as bad has not.
	Lines []lineproto.BadLine `json:"lines"`
	// Untimed counts the lines with no timestamp that were not withheld. They would get another time if they were sent again.
	Untimed int `json:"-"`
	// RefusedLines counts the lines of which something is kept in no table.
	RefusedLines int `json:"-"`
	// Forbidden says that a line was of a plant which its sender may not write.
	Forbidden bool `json:"-"`
	// withheld says that its other lines were left with the sender too.
	withheld bool
	// unforeseen says that a reading was rejected which its sender had not marked as bad.
	unforeseen bool
	// keptIn names the tables that hold the rejected readings.
	keptIn []string
}

// AsSent reports whether all was saved, but for readings that their sender marked as bad.
func (o *Outcome) AsSent() bool { return o.Malformed == 0 && o.Deferred == 0 && !o.unforeseen }

// CanBeResent reports whether sending all of it again would store nothing twice.
func (o *Outcome) CanBeResent() bool { return o.Untimed == 0 || o.Saved+o.Rejected == 0 }

// Describe explains an outcome that is not AsSent.
func (o *Outcome) Describe() string {
	message := fmt.Sprintf("partial write: %d readings saved, %d kept in %s, %d lines malformed; line %d: %s",
		o.Saved, o.Rejected, cmp.Or(strings.Join(o.keptIn, " or "), "rejected_readings"), o.Malformed, o.Lines[0].Line, o.Lines[0].Reason)
	if o.Deferred > 0 {
		// InfluxDB's clients take the words "partial write" for a reason not to try again.
		message = fmt.Sprintf("%d lines cannot be saved yet (%s)%s", o.Deferred, o.DeferredFor, strings.TrimPrefix(message, "partial write"))
	}
	if o.withheld {
		message += "; the other lines wait too, since some have no timestamp"
	}
	if o.Refused > 0 {
		message += fmt.Sprintf("; %d readings of new sensors or layers were refused for want of memory", o.Refused)
	}
	if o.RefusedLines > 0 {
		message += "; see shoal.refused_lines"
	}
	return message
}

// count adds a piece that has been written, and appends its lines that are to be recorded as refused, up to a limit.
func (p *Post) count(piece *lineproto.Batch, rejections []backend.Rejection, refused []lineproto.BadLine) []lineproto.BadLine {
	p.Saved += len(piece.Readings) + piece.InParts - piece.Statuses
	slices.SortFunc(rejections, func(a, b backend.Rejection) int {
		return cmp.Or(cmp.Compare(a.Line, b.Line), cmp.Compare(rank(a), rank(b)))
	})
	// reported is the last line with an unforeseen rejection, and lost the last with a reading that is kept nowhere.
	var reported, lost int32
	for _, r := range rejections {
		if !r.Status {
			p.Saved--
		} else if r.Line == reported && (r.Reason != backend.RejectedNoRoom || r.Line == lost) {
			continue
		}
		if r.Reason != backend.RejectedBad {
			p.unforeseen, reported = true, r.Line
			p.list(int(r.Line), r.Explain)
		}
		if r.Reason != backend.RejectedNoRoom {
			p.Rejected++
			if !slices.Contains(p.keptIn, r.KeptIn) {
				p.keptIn = append(p.keptIn, r.KeptIn)
			}
		} else if p.Refused++; r.Line != lost {
			p.deferLine(r.Line, r.Explain())
			if lost = r.Line; len(refused) < lineproto.MaxBadLines && !p.Itemized {
				refused = append(refused, lineproto.BadLine{Line: int(r.Line), Reason: r.Explain()})
			}
		}
	}
	return refused
}

// countLines is count for the malformed and deferred lines, which the last piece has.
func (p *Post) countLines(piece *lineproto.Batch, refused []lineproto.BadLine) []lineproto.BadLine {
	p.Malformed, p.RefusedLines = p.Malformed+piece.Malformed, p.RefusedLines+piece.Malformed
	p.Forbidden = p.Forbidden || piece.Forbidden
	for _, line := range piece.MalformedLines {
		p.MalformedLines = append(p.MalformedLines, p.linesBefore+int(line))
	}
	for _, line := range piece.Deferred {
		p.deferLine(line, piece.FirstDeferred[0].Reason)
	}
	for _, bad := range slices.Concat(piece.FirstMalformed, piece.FirstDeferred) {
		p.list(bad.Line, func() string { return bad.Reason })
	}
	if !p.Itemized {
		refused = append(refused, piece.FirstDeferred...)
	}
	return append(refused, piece.FirstMalformed...)
}

func (p *Post) deferLine(line int32, reason string) {
	p.Deferred, p.RefusedLines, p.DeferredFor = p.Deferred+1, p.RefusedLines+1, cmp.Or(p.DeferredFor, reason)
	if p.Itemized {
		p.DeferredLines = append(p.DeferredLines, p.linesBefore+int(line))
	}
}

// rank puts a line's statuses after its readings.
func rank(r backend.Rejection) int {
	if r.Status {
		return 1
	}
	return 0
}

// list keeps a line's reason if the line is among the first bad ones.
func (p *Post) list(line int, reason func() string) {
	line += p.linesBefore
	if at, _ := slices.BinarySearchFunc(p.Lines, line+1, func(bad lineproto.BadLine, line int) int { return bad.Line - line }); at < backend.MaxListedLines {
		p.Lines = slices.Insert(p.Lines, at, lineproto.BadLine{Line: line, Reason: reason()})
		p.Lines = p.Lines[:min(len(p.Lines), backend.MaxListedLines)]
	}
}
