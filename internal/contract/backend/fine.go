package backend

import "context"

// Lines is a set of the numbers that callers give their readings.
type Lines []uint64

// Add adds a line, which is not negative.
func (l *Lines) Add(line int32) {
	word := int(line / 64)
	*l = append(*l, make(Lines, max(word+1-len(*l), 0))...)
	(*l)[word] |= 1 << (line % 64)
}

// Has reports whether a line was added.
func (l Lines) Has(line int32) bool {
	return line >= 0 && int(line/64) < len(l) && l[line/64]&(1<<(line%64)) != 0
}

type cutDownKey struct{}

// WithCutDown names the lines whose times were cut down to a microsecond where SQL would have rounded
// them up. Such a reading is also a repeat if its sensor has the same value a microsecond later.
func WithCutDown(ctx context.Context, lines Lines) context.Context {
	if len(lines) == 0 {
		return ctx
	}
	return context.WithValue(ctx, cutDownKey{}, lines)
}

// CutDown returns what WithCutDown was given.
func CutDown(ctx context.Context) Lines {
	lines, _ := ctx.Value(cutDownKey{}).(Lines)
	return lines
}
