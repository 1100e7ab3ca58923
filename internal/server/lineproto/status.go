package lineproto

import (
	"bytes"
	"fmt"

	"shoal/internal/contract/backend"
	"shoal/internal/values/keys"
	"shoal/internal/values/quality"
)

// maxJudged bounds the statuses whose meaning a Decoder remembers. A plant has only a few.
const maxJudged = 64

// status is a quality that has been judged.
type status struct {
	detail *backend.Detail
	bad    bool
}

type statusKey struct {
	codes quality.Codes
	text  string
}

func isQuality(key []byte) bool {
	return len(key) == len("quality") && bytes.EqualFold(key, []byte("quality"))
}

func (d *Decoder) judge(text []byte) status {
	codes := d.table.QualityCodes
	judged, known := d.judged[statusKey{codes, string(text)}]
	if !known {
		if d.judged == nil || len(d.judged) == maxJudged {
			d.judged = map[statusKey]status{}
		}
		kept := Storable(text, maxTokenBytes)
		judged = status{&backend.Detail{Text: kept, IsText: true, Status: true}, codes.IsBad(kept)}
		if codes == quality.Unstated && quality.IsClassicGood(kept) {
			judged.detail.Classic = backend.ClassicGood
		} else if codes == quality.Unstated && quality.IsClassicBad(kept) {
			judged.detail.Classic = backend.ClassicBad
		}
		d.judged[statusKey{codes, kept}] = judged
	}
	return judged
}

// applyQuality marks the readings of a bad line, which start at first, and keeps the line's quality tag beside each.
// A field that is itself the quality is at own. It stays, to say what was wrong.
func (d *Decoder) applyQuality(first, own int) {
	table := d.table.Text
	if d.intoText {
		table = d.table.ID
	}
	for i, end := first, len(d.batch.Readings); i < end; i++ {
		if i == own && end-first > 1 {
			continue
		}
		if d.markedBad && i != own {
			backend.Reject(&d.batch.Readings[i], backend.RejectedBad, "")
		}
		reading := d.batch.Readings[i]
		for _, detail := range d.statuses {
			d.scratch = append(append(d.scratch[:0], reading.Sensor...), quality.Suffix...)
			switch err := keys.CheckNames(d.scratch); {
			case table == 0:
				d.unkept = fmt.Errorf("the quality is not kept, because table %q has no companion for text", d.table.Name)
			case err != nil:
				d.unkept = fmt.Errorf("the quality is not kept, because %w", err)
			default:
				d.batch.Readings = append(d.batch.Readings, backend.Reading{Sensor: d.keep(d.scratch), Table: table, Detail: detail})
			}
		}
	}
}
