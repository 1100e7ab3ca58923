package importer

import (
	"cmp"
	"strings"

	"shoal/internal/contract/backend"
	"shoal/internal/tools/client"
	"shoal/internal/tools/vocabulary"
	"shoal/internal/values/quality"
)

// A status is understood, or a flag or its table declares it, or it is in doubt.
// One that is in doubt refuses the file, unless all rows have it and the table takes any unknown one.

// statusCell is what a row says in a column of statuses.
type statusCell struct {
	column int
	text   string
}

// judgement is what such a cell means. classic is set if that depends on whose code it is, and nothing says so.
type judgement struct {
	isBad   bool
	classic backend.Classic
}

// readStatuses marks the reading in a column if it is bad, and returns the status that is kept beside it.
func (d *readingsDecoder) readStatuses(r *row, column int, to *reading) (status string, classic backend.Classic, err error) {
	for i := range d.statuses {
		c := &d.statuses[i]
		if c.owner != column && c.owner >= 0 {
			continue
		}
		cell := statusCell{c.column, c.status(r)}
		// A row with no value has no need of a status.
		if cell.text == "" && isMissing(r.cell(column)) {
			continue
		}
		judged, isKnown := d.judged[cell]
		if !isKnown && err == nil {
			judged, err = d.judge(c, cell.text)
			d.judged[cell] = judged
		}
		if judged.isBad {
			to.Reject = backend.RejectedBad
		}
		if c.speaks() && cell.text != "" {
			status, classic = strings.TrimPrefix(status+", "+cell.text, ", "), cmp.Or(classic, judged.classic)
		}
	}
	return status, classic, err
}

// speaks reports whether the column's cells are kept as the statuses of readings.
func (c *statusColumn) speaks() bool { return !c.isSensor && !c.isStray }

func (d *readingsDecoder) judge(c *statusColumn, cell string) (judged judgement, err error) {
	heading := d.headings[c.column]
	isTruth := c.words != nil && (cell == c.words[true] || cell == c.words[false])
	switch isBad, isDeclared := d.Statuses.Judge(cell); {
	case cell == "" && c.speaks():
		return judged, d.agreeOnMeaning(heading, cell, true)
	case cell == "":
		return judged, nil
	case isDeclared && c.speaks() && !isTruth:
		return judgement{isBad: isBad}, d.agreeOnMeaning(heading, cell, true)
	case d.good.Settles(cell) && c.speaks() && !isTruth:
		return judged, d.agreeOnMeaning(heading, cell, true)
	case isDeclared && isBad && c.isStray && !c.isSensor && !c.mayBeOther:
		return judged, errStray(heading, cell)
	}
	judged.isBad, err = c.judge(heading, cell, d.codes)
	if err = cmp.Or(err, d.agreeOnCodes(c, cell)); err != nil || !c.speaks() {
		return judged, err
	}
	if d.codes == quality.Unstated && quality.IsClassicGood(cell) {
		judged.classic = backend.ClassicGood
	} else if d.codes == quality.Unstated && quality.IsClassicBad(cell) {
		judged.classic = backend.ClassicBad
	}
	isUnderstood := d.codes.Understands(cell) && !d.good.Doubts(cell, d.codes)
	return judged, d.agreeOnMeaning(heading, cell, isTruth || judged.isBad || isUnderstood)
}

// checkStatusesAreKnown fails if all rows had one status that is in doubt. It comes last, since other rows can show a likelier cause.
func (d *readingsDecoder) checkStatusesAreKnown() error {
	for _, c := range d.statuses {
		heading := d.headings[c.column]
		if unknown, isThere := d.facts.Load(unknownStatus(cmp.Or(vocabulary.Plain(heading), heading))); isThere && !d.good.TakesUnknown() {
			return ambiguous("the column %[1]q has the status %[2]q, and nothing says whether that is good or bad; list it with --good-statuses or --bad-statuses, "+
				"or give --ignore %[1]q if it says nothing against a reading", heading, unknown.(answer).text)
		}
	}
	return nil
}

// noteCodes takes a reading whose status depends on whose code it is.
func (d *readingsDecoder) noteCodes(b *block, classic backend.Classic, status string, of *reading) error {
	if classic == backend.ClassicBad {
		b.zeros.note(d.textTable, status, of)
	}
	device := client.Sensor{of.sensor[0], of.sensor[1], of.sensor[2]}
	if d.codesOf[device] == classic {
		return nil
	}
	d.codesOf[device] = classic
	return d.agreeOnDeviceCodes(device, classic)
}
