package segments

import (
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
	"shoal/internal/values/wire"
)

// Report is a node's answer to a census at a stamp.
type Report struct {
	Node   topology.NodeID
	Copies []Copy
	// Named holds the files that the ranges of Spans name. Each of those ranges had by then applied a command above
	// the census's stamp, so it can never first name a file whose deadline is at or below that.
	Spans keyspace.Runs
	Named []segment.File
	// Retired holds those that they name only for snapshots that are in use.
	Retired []segment.File
	// Room is how many more bytes the node can take. It is negative if it should hold less.
	Room int64
}

// Copy is one that a node holds.
type Copy struct {
	segment.Copy
	// Span covers the file's devices.
	Span keys.Span
}

// encode lists each span of the copies once. A report has a hundred thousand files or more.
func (r *Report) encode() (out []byte) {
	appendFile := func(f segment.File) { out = wire.AppendUint(f.Append(out), f.Deadline) }
	out = r.Spans.Union(nil).Append(wire.AppendInt(wire.AppendUint(out, r.Node), r.Room))
	for _, files := range [...][]segment.File{r.Named, r.Retired} {
		out = wire.AppendUint(out, len(files))
		for _, f := range files {
			appendFile(f)
		}
	}
	numbers := map[keys.Span]int{}
	for _, c := range r.Copies {
		appendFile(c.File)
		if number, known := numbers[c.Span]; known {
			out = wire.AppendUint(out, number)
		} else {
			out, numbers[c.Span] = keys.AppendSpan(wire.AppendUint(out, len(numbers)), c.Span), len(numbers)
		}
		out = wire.AppendBool(out, c.Damaged)
	}
	return out
}

// decode reuses the report's lists.
func (r *Report) decode(encoded []byte) error {
	in := wire.NewReader(encoded)
	readFile := func() segment.File {
		return segment.File{Ref: segment.ReadRef(&in), Deadline: topology.Stamp(in.Uint())}
	}
	r.Node, r.Room, r.Spans = topology.NodeID(in.Uint()), in.Int(), keyspace.ReadRuns(&in)
	for _, files := range [...]*[]segment.File{&r.Named, &r.Retired} {
		*files = (*files)[:0]
		for range in.Count() {
			*files = append(*files, readFile())
		}
	}
	var spans []keys.Span
	for r.Copies = r.Copies[:0]; in.Len() > 0 && in.Err() == nil; {
		file, number := readFile(), in.Uint()
		if number >= uint64(len(spans)) {
			number, spans = uint64(len(spans)), append(spans, keys.ReadSpan(&in))
		}
		r.Copies = append(r.Copies, Copy{segment.Copy{File: file, Damaged: in.Bool()}, spans[number]})
	}
	return in.Err()
}
