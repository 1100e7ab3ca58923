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

// meaning is what a status says of its readings. The worst comes last.
type meaning uint8

const (
	sound meaning = iota
	unknown
	bad
)

const unknownStatus = "no rule knows its quality; send Good, Uncertain or Bad, or list the sender's good statuses with ALTER TABLE ... SET (good_statuses = 'a, b'), or '*' for all"

// status is a quality that has been judged.
type status struct {
	detail  *backend.Detail
	meaning meaning
}

// statusRules is what a table says of its statuses.
type statusRules struct {
	codes quality.Codes
	good  quality.GoodList
}

type statusKey struct {
	statusRules
	text string
}

func isQuality(key []byte) bool {
	return len(key) == len("quality") && bytes.EqualFold(key, []byte("quality"))
}

func (d *Decoder) judge(text []byte) status {
	rules := statusRules{d.table.QualityCodes, d.table.GoodStatuses.At(d.rules.Tables.ClusterVersion)}
	judged, known := d.judged[statusKey{rules, string(text)}]
	if !known {
		if d.judged == nil || len(d.judged) == maxJudged {
			d.judged = map[statusKey]status{}
		}
		judged = rules.judge(Storable(text, maxTokenBytes))
		d.judged[statusKey{rules, judged.detail.Text}] = judged
	}
	return judged
}

// judge takes a status for good only if it is understood or listed.
func (r statusRules) judge(text string) status {
	judged := status{detail: &backend.Detail{Text: text, IsText: true, Status: true}}
	switch {
	case r.good.Settles(text):
		return judged
	case r.codes.IsBad(text):
		judged.meaning = bad
	case !r.good.TakesUnknown() && !r.codes.Understands(text), r.good.Doubts(text, r.codes):
		judged.meaning = unknown
		return judged
	}
	if r.codes == quality.Unstated && quality.IsClassicGood(text) {
		judged.detail.Classic = backend.ClassicGood
	} else if r.codes == quality.Unstated && quality.IsClassicBad(text) {
		judged.detail.Classic = backend.ClassicBad
	}
	return judged
}

// applyQuality marks the readings of a line that is not sound, which start at first, and keeps the line's quality tag beside each.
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
		if d.meaning == bad && i != own {
			backend.Reject(&d.batch.Readings[i], backend.RejectedBad, "")
		} else if d.meaning == unknown && i != own {
			backend.Reject(&d.batch.Readings[i], backend.RejectedDoubtfulStatus, unknownStatus)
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
