package cpu

import "context"

// Line is work that waits for the current goroutine.
type Line interface {
	// StepAside has another goroutine go on with it. Any goroutine may call it, any number of times.
	StepAside()
}

type lineKey struct{}

// InLine returns a context for work that others wait behind.
func InLine(ctx context.Context, line Line) context.Context {
	return context.WithValue(ctx, lineKey{}, line)
}

// StepAside comes before a wait, or more than a turn of work. Leaving it out costs those behind a few milliseconds.
func StepAside(ctx context.Context) {
	if line, ok := ctx.Value(lineKey{}).(Line); ok {
		line.StepAside()
	}
}
