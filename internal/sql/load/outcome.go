package load

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/contract/backend"
	"shoal/internal/values/sqlstate"
)

// Outcome counts what became of some readings.
type Outcome struct {
	Saved, rejected, malformed int
	// Refused counts the rejected readings that were not kept.
	Refused int
	// problems holds the first few.
	problems []problem
	// code is that of the first malformed line, which is firstMalformed.
	code           sqlstate.Code
	firstMalformed int
	// Swallowed counts the lines of malformed rows, other than the first of each.
	Swallowed int
}

// maxReasonBytes lets the detail of an error hold all the listed problems.
const maxReasonBytes = 1 << 10

type problem struct {
	line   int
	reason string
}

// Add counts readings that have been written, some of them as rejected.
func (o *Outcome) Add(written int, rejections []backend.Rejection) {
	slices.SortFunc(rejections, func(a, b backend.Rejection) int { return cmp.Compare(a.Line, b.Line) })
	for _, r := range rejections[:min(len(rejections), backend.MaxListedLines)] {
		o.problems = append(o.problems, problem{int(r.Line), r.Explain()})
	}
	o.trim()
	o.Saved, o.rejected = o.Saved+written-len(rejections), o.rejected+len(rejections)
	o.Refused += backend.CountRefused(rejections)
}

// trim keeps the problems of the first lines, which may be saved in any order.
func (o *Outcome) trim() {
	slices.SortStableFunc(o.problems, func(a, b problem) int { return cmp.Compare(a.line, b.line) })
	o.problems = o.problems[:min(len(o.problems), backend.MaxListedLines)]
}

// AddMalformed takes lines in any order, since some are checked later than others.
func (o *Outcome) AddMalformed(line int, cause *sqlstate.Error) {
	if o.malformed++; o.malformed == 1 || line < o.firstMalformed {
		o.code, o.firstMalformed = cause.Code, line
	}
	if len(o.problems) == backend.MaxListedLines && line > o.problems[len(o.problems)-1].line {
		return
	}
	reason := cause.Message
	if len(reason) > maxReasonBytes {
		reason = strings.ToValidUTF8(reason[:maxReasonBytes], "") + "..."
	}
	o.problems = append(o.problems, problem{line, reason})
	o.trim()
}

// Err returns nil if all was saved. The noun says what the problems' numbers count.
func (o *Outcome) Err(noun string) error {
	if len(o.problems) == 0 {
		return nil
	}
	o.trim()
	var lines []string
	for _, p := range o.problems {
		lines = append(lines, fmt.Sprintf("%s %d: %s", noun, p.line, p.reason))
	}
	err := sqlstate.Errorf(cmp.Or(o.code, pgerrcode.IntegrityConstraintViolation),
		"%d readings were saved, %d rejected and %d malformed; %s", o.Saved, o.rejected, o.malformed, lines[0])
	if o.Swallowed > 0 {
		err.Message += fmt.Sprintf("; %d more lines were not saved, because an open quote or an escape made them part of a malformed one", o.Swallowed)
	}
	err.Detail = strings.Join(lines[1:], "\n")
	if o.rejected > 0 {
		err.Hint = "A table T keeps its rejected readings in rejected_T."
	}
	if o.Refused > 0 {
		err.Code, err.Hint = pgerrcode.OutOfMemory, fmt.Sprintf("%d of the rejected readings were of new sensors or layers, and were not kept anywhere.", o.Refused)
	}
	return err
}
