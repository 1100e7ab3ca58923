package segments

import (
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/storage/command"
	"shoal/internal/storage/sealed"
	"shoal/internal/storage/segment"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
	"shoal/internal/values/topology"
)

var (
	secondDevice          = keys.Device("p", "l", "b")
	leftPiece, rightPiece = keys.Span{Start: keys.FirstDevice, End: secondDevice}, keys.Span{Start: secondDevice, End: keys.Max}
)

// isFoundAbandoned searches for an object that has a device in each piece, given the part that each range's span names.
func isFoundAbandoned(t *testing.T, parts map[keys.Span]keys.Span) bool {
	folder, err := segment.OpenFolder(vfs.NewMem(), "segments")
	if err != nil {
		t.Fatal(err)
	}
	draft, err := folder.NewDraft()
	if err != nil {
		t.Fatal(err)
	}
	w := segment.NewWriter(draft, segment.NewID(), segment.Summarized)
	added := errors.Join(w.Add("s", keys.Device("p", "l", "a"), []int64{1}, []float64{1}), w.Add("s", secondDevice, []int64{1}, []float64{2}))
	info, err := w.Finish()
	file := segment.File{Ref: info.Ref}
	if err := errors.Join(added, err, draft.Keep(file)); err != nil {
		t.Fatal(err)
	}
	file.Bin = segment.ArchiveBin(0)
	found := &censused{copies: newTally(0)}
	for own, part := range parts {
		found.names = append(found.names, naming{topology.Range{Span: own}, true, sealed.AppendEntries(nil, []sealed.Entry{{File: file, Span: info.Span.Intersect(part)}}), false})
	}
	en := &env{config: Config{Folder: folder, Tuning: DefaultTuning()}}
	s := &census{env: en, files: &reader{env: en}}
	abandoned, _ := s.findAbandoned(t.Context(), found, nil)
	return abandoned[file.ID]
}

func TestAnObjectIsWrittenAgainOnlyOnceAPieceHasLeftIt(t *testing.T) {
	both := isFoundAbandoned(t, map[keys.Span]keys.Span{leftPiece: leftPiece, rightPiece: rightPiece})
	if one := isFoundAbandoned(t, map[keys.Span]keys.Span{rightPiece: rightPiece}); both || !one {
		t.Errorf("it counts as abandoned while both pieces name it: %t, and while one does: %t", both, one)
	}
}

func TestAnObjectThatAPieceHasLeftIsWrittenAgainAfterThePiecesMerge(t *testing.T) {
	whole := isFoundAbandoned(t, map[keys.Span]keys.Span{keys.Prefix(): keys.Prefix()})
	if part := isFoundAbandoned(t, map[keys.Span]keys.Span{keys.Prefix(): rightPiece}); whole || !part {
		t.Errorf("it counts as abandoned while its range names all of it: %t, and a part: %t", whole, part)
	}
}

func TestAnAbandonedFileIsWrittenAgainOnlyIfTheDisksHaveRoom(t *testing.T) {
	s, r := leadRangeWithReadings(t, 1)
	e := sealed.Entry{File: segment.File{Ref: segment.Ref{ID: segment.NewID(), Bytes: 1 << 20}, Deadline: math.MaxInt64}, Table: 1, Span: r.Span}
	if err := s.propose(t.Context(), r.ID, 0, &command.Sealing{Kind: command.Replace, Span: r.Span, Added: []sealed.Entry{e}}); err != nil {
		t.Fatal(err)
	}
	s.abandoned.Store(&map[segment.ID]bool{e.ID: true})
	task := cpu.New(1, cpu.RealRuntime()).Background(t.Context())
	defer task.Pause()
	for _, room := range []int64{e.Bytes - 1, e.Bytes} {
		// No disk has the file, so a step fails once it begins to read.
		if _, err := s.leaveAbandoned(t.Context(), task, r, func() int64 { return room }); (err != nil) != (room == e.Bytes) {
			t.Errorf("with room for %d bytes of %d, the step ends with %v", room, e.Bytes, err)
		}
	}
}
