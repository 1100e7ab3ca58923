package export

import (
	"cmp"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/block"
	"shoal/internal/storage/corrections"
	"shoal/internal/storage/segment"
)

// Outline gives the sensors theirs. That takes longer the more history there is, and needs only the segments, so no snapshot waits for it.
// pace is called between sensors, and stops it with an error.
func (p *Page) Outline(files segment.Files, pace func() error) error {
	r := pageReader{Page: p, files: files}
	for _, i := range p.byName() {
		if err := cmp.Or(r.outline(&p.Sensors[i]), pace()); err != nil {
			return err
		}
	}
	return nil
}

func (r *pageReader) outline(s *Sensor) error {
	window := scan.Window{From: max(r.From, corrections.Earliest), To: corrections.EveryTime.To}
	unsealed, err := unsealedStreams(s, window)
	s.Outline, r.summaries = scan.Summary{}, true
	for _, stream := range unsealed {
		addPiece(&s.Outline, stream.Piece)
	}
	for layer := 0; layer < len(s.Layers) && err == nil; layer++ {
		for reader := r.seek(s, layer, window); ; {
			var piece segment.Piece
			if piece, err = reader.Next(); piece.Done() {
				break
			}
			addPiece(&s.Outline, piece)
		}
	}
	return err
}

func addPiece(outline *scan.Summary, piece segment.Piece) {
	const need = scan.NeedCount | scan.NeedEnds | scan.NeedExtremes
	if piece.Summary == nil {
		piece.Summary = new(scan.Summary)
		block.AddReadings(piece.Summary, piece.Times, piece.Values, need)
	}
	block.MergeInterleaved(outline, piece.Summary, need)
}
