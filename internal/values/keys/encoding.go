package keys

import "shoal/internal/values/wire"

// AppendSpan appends a span's bounds.
func AppendSpan(dst []byte, span Span) []byte {
	return wire.AppendBytes(wire.AppendBytes(dst, span.Start), span.End)
}

// ReadSpan reads what AppendSpan wrote.
func ReadSpan(in *wire.Reader) Span { return Span{Key(in.Text()), Key(in.Text())} }
