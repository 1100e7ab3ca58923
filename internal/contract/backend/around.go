package backend

import (
	"context"
	"slices"

	"shoal/internal/values/keys"
)

// ReadAround returns a Reader that reads as if some spans were empty.
func ReadAround(r Reader, skipped ...keys.Span) Reader { return readerAround{r, skipped} }

type readerAround struct {
	Reader
	skipped []keys.Span
}

func (r readerAround) Read(ctx context.Context, read *Read, consume func([]byte) error) (ReadStats, error) {
	narrowed := *read
	for _, skipped := range r.skipped {
		var rest []keys.Span
		for _, span := range narrowed.Spans {
			rest = append(rest, span.Intersect(keys.Span{Start: keys.Min, End: skipped.Start}), span.Intersect(keys.Span{Start: skipped.End, End: keys.Max}))
		}
		narrowed.Spans = slices.DeleteFunc(rest, keys.Span.Empty)
	}
	if len(narrowed.Spans) == 0 {
		return ReadStats{}, nil
	}
	return r.Reader.Read(ctx, &narrowed, consume)
}
