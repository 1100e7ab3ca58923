package builtin

import (
	"slices"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

const (
	// maxValueSize bounds the bytes of a string or array that a function builds, as most are counted only once it has returned.
	maxValueSize = 32 << 20
	// maxVectorSize bounds the bytes of the results of one Function.Apply.
	maxVectorSize = 128 << 20
	// maxSearchSteps bounds a string's length times that of a pattern.
	maxSearchSteps = 1 << 30

	// A step is about the work on one byte. Functions yield after yieldSteps, and a call counts for callSteps.
	yieldSteps, callSteps = 1 << 14, 64
)

// Meter is told what functions cost. An error from it ends the call.
type Meter interface {
	// Yield comes between small pieces of work.
	Yield() error
	// Hold is given the bytes that the current Function.Apply has made so far.
	Hold(bytes int) error
	// HoldPatterns is given the bytes of the patterns that the Env remembers.
	HoldPatterns(bytes int) error
}

// spend counts work, and now and then reports to the Meter. e may be nil.
func (e *Env) spend(steps int) error {
	if e == nil {
		return nil
	}
	if e.steps += steps; e.steps < yieldSteps {
		return nil
	}
	return e.report()
}

// pace is the timeline.Pace of a call. err is what has ended that.
type pace struct {
	env *Env
	err error
}

func (p *pace) Step() bool { return p.Pass(callSteps / 8) }

func (p *pace) Pass(steps int) bool {
	if p.err == nil {
		p.err = p.env.spend(steps)
	}
	return p.err == nil
}

// spendHolding is spend with a new value in hand, which must be counted before it waits for a turn.
func (e *Env) spendHolding(steps int, value types.Value) error {
	if e == nil {
		return nil
	}
	e.made += len(value.Text())
	err := e.spend(steps)
	e.made -= len(value.Text())
	return err
}

func (e *Env) report() error {
	e.steps = 0
	if e.Meter == nil {
		return nil
	}
	if err := e.hold(); err != nil {
		return err
	}
	return e.Meter.Yield()
}

func (e *Env) hold() error {
	if e.Meter == nil || e.made == 0 {
		return nil
	}
	return e.Meter.Hold(e.made)
}

// stepsOf returns what it costs to read or to make a value.
func stepsOf(v types.Value) int {
	if v.Kind() == types.KindNumeric {
		// Arithmetic is worse than linear in the digits.
		digits := v.WrittenBytes()
		return digits + digits*digits/16
	}
	return len(v.Text())
}

// varies reports whether the cost of a call of f depends on its values.
func (f *Function) varies() bool {
	sized := func(t types.Type) bool {
		kind := t.Kind()
		return kind == types.KindText || kind == types.KindNumeric || kind == types.KindArray || kind == types.KindNull
	}
	return sized(f.Result) || slices.ContainsFunc(f.Args, sized)
}

// spendRow counts the call that has given row i of out.
func (e *Env) spendRow(args []*types.Vector, out *types.Vector, i int) error {
	steps := callSteps
	for _, arg := range args {
		if n := len(arg.Strings); n > 0 {
			steps += len(arg.Strings[i&rowMask(n)])
		} else if n := len(arg.Values); n > 0 {
			steps += stepsOf(arg.Values[i&rowMask(n)])
		}
	}
	if len(out.Values) > 0 {
		steps += stepsOf(out.Values[i])
		e.made += len(out.Values[i].Text())
	}
	return e.spend(steps)
}

// reserve is checkSize for a value that is yet to be made, or to grow. A large one is counted first, since
// any number of statements can be making theirs at once.
func (e *Env) reserve(size int64) error {
	if err := checkSize(size); err != nil {
		return err
	}
	return e.reserveScratch(size)
}

// reserveScratch counts the memory that a call is about to work in, if that is much.
func (e *Env) reserveScratch(size int64) error {
	const largeBytes = 64 << 10
	if size < largeBytes || e == nil || e.Meter == nil {
		return nil
	}
	return e.Meter.Hold(e.made + int(size))
}

func checkSize(size int64) error {
	if size > maxValueSize {
		return sqlstate.Errorf(sqlstate.PastLimit, "a string or array cannot be larger than %d MiB", maxValueSize>>20)
	}
	return nil
}

// checkWritten refuses arrays that would be too long as text.
func checkWritten(values ...types.Value) error {
	for _, v := range values {
		if v.Kind() == types.KindArray && v.WrittenBytes() > maxVectorSize {
			return checkSize(maxVectorSize)
		}
	}
	return nil
}

func checkSearch(s, pattern string) error {
	if byteLength(s)*byteLength(pattern) > maxSearchSteps {
		return sqlstate.Errorf(sqlstate.PastLimit, "a pattern of %d bytes is too long for a string of %d bytes", len(pattern), len(s))
	}
	return nil
}
