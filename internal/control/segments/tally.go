package segments

import (
	"iter"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/keyspace"
	"shoal/internal/storage/segment"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

// tally adds up the reports of a census. A cluster has millions of files, so it keeps no pointer for any.
type tally struct {
	files     []talliedFile
	positions map[segment.ID]int32
	// copies starts with one that is none.
	copies []talliedCopy
	// spans has each of those in spanNumbers, and starts with that of all keys.
	spans       []keys.Span
	spanNumbers map[keys.Span]int32
	// voters has the sets of nodes that files belong on, and starts with none.
	voters [][]topology.NodeID
	// archived has the files that reads need of a bucket, some more than once.
	archived []segment.Ref
	answered keyspace.Runs
	// room has an entry for each report.
	room map[topology.NodeID]int64
	// restoring says that a table was being restored.
	restoring bool
}

type talliedFile struct {
	segment.File
	lastCopy, voters int32
	// named says that a range has it in any bin, and onDisk that one has it on nodes. live says that reads need it of those.
	named, onDisk, live bool
}

type talliedCopy struct {
	// bytes is negative if it is damaged.
	bytes      int64
	node       topology.NodeID
	span, next int32
}

// newTally expects about so many files.
func newTally(files int) *tally {
	files += files / 16
	return &tally{
		files: make([]talliedFile, 0, files), positions: make(map[segment.ID]int32, files), copies: make([]talliedCopy, 1, 1+backend.WantedVoters*files),
		voters: make([][]topology.NodeID, 1), spans: []keys.Span{keyspace.Everything}, spanNumbers: map[keys.Span]int32{}, room: map[topology.NodeID]int64{},
	}
}

// find returns what is valid until its next call.
func (t *tally) find(id segment.ID) *talliedFile {
	position, known := t.positions[id]
	if !known {
		position = int32(len(t.files))
		t.positions[id], t.files = position, append(t.files, talliedFile{})
	}
	return &t.files[position]
}

// add keeps none of the report's lists.
func (t *tally) add(report *Report) {
	t.answered, t.room[report.Node] = append(t.answered, report.Spans...), report.Room
	for retired, files := range [...][]segment.File{report.Named, report.Retired} {
		for _, file := range files {
			f := t.find(file.ID)
			if f.named = true; !file.Bin.IsArchive() {
				f.File, f.onDisk, f.live = file, true, f.live || retired == 0
			} else if retired == 0 {
				t.archived = append(t.archived, file.Ref)
			}
		}
	}
	for _, c := range report.Copies {
		f := t.find(c.ID)
		if !f.onDisk && f.lastCopy == 0 {
			f.File = c.File
		}
		held := talliedCopy{bytes: c.Bytes, node: report.Node, span: t.spanNumber(c.Span), next: f.lastCopy}
		if c.Damaged {
			held.bytes = -1
		}
		f.lastCopy, t.copies = int32(len(t.copies)), append(t.copies, held)
	}
}

// place notes that some files belong on a range's voters, beside those of any other range that names them.
func (t *tally) place(p Placement) {
	joined := map[int32]int32{}
	for _, file := range p.Files {
		f := t.find(file.ID)
		if joined[f.voters] == 0 {
			joined[f.voters] = int32(len(t.voters))
			t.voters = append(t.voters, slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.voters[f.voters], p.Voters)))))
		}
		f.voters = joined[f.voters]
	}
}

func (t *tally) spanNumber(span keys.Span) int32 {
	number, known := t.spanNumbers[span]
	if !known {
		number = int32(len(t.spans))
		t.spanNumbers[span], t.spans = number, append(t.spans, span)
	}
	return number
}

// isNamed reports whether any range names a file, in any bin.
func (t *tally) isNamed(id segment.ID) bool {
	position, known := t.positions[id]
	return known && t.files[position].named
}

// spanOf returns the devices that a file has, if a node with a copy has said.
func (t *tally) spanOf(id segment.ID) (_ keys.Span, known bool) {
	span := keyspace.Everything
	if position, found := t.positions[id]; found {
		for c := range t.copiesOf(&t.files[position]) {
			span = span.Intersect(t.spans[c.span])
		}
	}
	return span, span != keyspace.Everything
}

func (t *tally) copiesOf(f *talliedFile) iter.Seq[talliedCopy] {
	return func(yield func(talliedCopy) bool) {
		for i := f.lastCopy; i != 0 && yield(t.copies[i]); {
			i = t.copies[i].next
		}
	}
}

func (t *tally) holdersOf(ref segment.Ref) (sound, damaged []topology.NodeID) {
	for c := range t.copiesOf(t.find(ref.ID)) {
		if c.bytes == ref.Bytes {
			sound = append(sound, c.node)
		} else {
			damaged = append(damaged, c.node)
		}
	}
	return sound, damaged
}

// isAtRest reports whether a file is live, and sound on its voters and no others.
func (t *tally) isAtRest(f *talliedFile) bool {
	count, wanted := 0, t.voters[f.voters]
	for c := range t.copiesOf(f) {
		if count++; c.bytes != f.Bytes || !slices.Contains(wanted, c.node) {
			return false
		}
	}
	return f.live && count > 0 && count == len(wanted)
}

// holding is a file that is not at rest.
type holding struct {
	file        segment.File
	span        keys.Span
	named, live bool
	// adoptable says that further ranges may yet name it, and count on the copies that their voters have been given.
	adoptable  bool
	all, sound []topology.NodeID
	// voters is empty if no leader has said that it needs the file.
	voters []topology.NodeID
}

func (t *tally) holdingOf(f *talliedFile) *holding {
	h := &holding{file: f.File, span: keyspace.Everything, named: f.onDisk, live: f.live, voters: t.voters[f.voters]}
	for c := range t.copiesOf(f) {
		if h.all, h.span = append(h.all, c.node), h.span.Intersect(t.spans[c.span]); c.bytes == f.Bytes {
			h.sound = append(h.sound, c.node)
		}
	}
	return h
}
