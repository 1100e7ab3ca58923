package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/tools/client"
	"shoal/internal/tools/vocabulary"
	"shoal/internal/values/quality"
)

// witness records what one file shows, for all the files of an import. Each file is read by its own sample, so without this,
// rows that are refused together would pass once they are dealt into files. Any goroutine may use it.
type witness struct {
	facts *sync.Map
	file  string
}

func (im *Importer) witness() witness { return witness{&im.facts, im.file} }

// The questions that have one answer for all files.
type (
	// steadyText is what the nth column with a plain heading says beside a sensor.
	steadyText struct {
		heading string
		nth     int
		sensor  client.Sensor
	}
	// columnUse is what a column is taken for under one set of headings.
	columnUse struct{ header, heading string }
	// sensorKind is whether a sensor has words or numbers.
	sensorKind client.Sensor
	// statusCodes is whether the codes under a plain heading have 192 or 0.
	statusCodes string
	// deviceCodes is the same for one device.
	deviceCodes client.Sensor
	// unknownStatus is a status under a plain heading that no rule knows, and firstStatus is the first of any kind.
	unknownStatus string
	firstStatus   string
	// otherStatus is one that differs from the first.
	otherStatus string
	// pointMeaning is what a point is in the numbers of the files with one delimiter.
	pointMeaning byte
	// partitionValue is what the name of a folder says of a column.
	partitionValue string
	// dateOrder is whether the dates with some separators are in an order.
	dateOrder struct{ separators, order string }
)

// answer is what a file says to a question.
type answer struct{ text, file string }

// differs records an answer, and returns an earlier one if that is another. A question must not hold a part of a block's text.
func (w witness) differs(question any, text string) (answer, bool) {
	earlier, isKnown := w.facts.Load(question)
	if !isKnown {
		earlier, _ = w.facts.LoadOrStore(question, answer{strings.Clone(text), w.file})
	}
	return earlier.(answer), earlier.(answer).text != text
}

// agreeOnDate fails if a date is read in one order although it fits another, in which a date with the same separators is read.
func (r *timeReader) agreeOnDate(date string, read time.Time) error {
	if r.DateOrder != "" || len(r.orders) != 1 || len(datePiece.FindString(date)) == len("2006") {
		return nil
	}
	separators := strings.Clone(datePiece.ReplaceAllStringFunc(date, func(piece string) string { return map[bool]string{false: "month"}[isDigits(piece)] }))
	for _, order := range dateOrders {
		if day, fits := dayOf(date, order); order == r.orders[0] || fits && !day.Equal(read) && !slices.Contains(r.ruledOut, order) {
			if earlier, differs := r.differs(dateOrder{separators, order}, fmt.Sprint(order == r.orders[0])); differs {
				return ambiguous("dates such as %q would be read in another order than those of %s; give --date-order, or import the files one by one", date, earlier.file)
			}
		}
	}
	return nil
}

// agreeOnPoint fails if a point is only assumed to be a decimal mark, and another file shows that its mark is a comma.
func (r numberReader) agreeOnPoint() error {
	if earlier, differs := r.differs(pointMeaning(r.delimiter), string(rune(r.decimalMark))); differs {
		return ambiguous("of this file and %s, one has decimal commas, and the other a number such as 1.234, whose point may set thousands apart; "+
			"give --decimal comma, or import the files one by one", earlier.file)
	}
	return nil
}

// agreeOnCodes fails if statuses have both a good code of OPC DA and one that is bad only there.
func (d *readingsDecoder) agreeOnCodes(c *statusColumn, cell string) error {
	if c.isSensor || d.codes != quality.Unstated || !quality.IsClassicGood(cell) && !quality.IsClassicBad(cell) {
		return nil
	}
	if _, differs := d.differs(statusCodes(vocabulary.Plain(d.headings[c.column])), fmt.Sprint(quality.IsClassicGood(cell))); differs {
		return errCodes(d.headings[c.column], cell)
	}
	return nil
}

// agreeOnDeviceCodes does the same for a device's statuses, whatever they are headed.
func (w witness) agreeOnDeviceCodes(device client.Sensor, codes backend.Classic) error {
	if _, differs := w.differs(deviceCodes(cloned(device)), fmt.Sprint(codes)); differs {
		return ambiguous("the device %q has codes such as both 192 and 0, which is bad in OPC DA; give --quality-codes da or --quality-codes ua", device[2])
	}
	return nil
}

// agreeOnMeaning fails if the statuses under a heading differ, and one is not known to be good or bad. Systems disagree even on 0 and 1.
func (w witness) agreeOnMeaning(heading, status string, isKnown bool) error {
	plain := cmp.Or(vocabulary.Plain(heading), heading)
	first, differs := w.differs(firstStatus(plain), status)
	if differs {
		w.differs(otherStatus(plain), status)
	}
	if !isKnown {
		w.differs(unknownStatus(plain), status)
	}
	other, hasOther := w.facts.Load(otherStatus(plain))
	unknown, hasUnknown := w.facts.Load(unknownStatus(plain))
	if !hasOther || !hasUnknown {
		return nil
	}
	return ambiguous("the column %[1]q has statuses such as %[2]q and %[3]q, and nothing says whether %[4]q is good or bad; list them with --good-statuses or --bad-statuses, "+
		"or give --ignore %[1]q if they say nothing against a reading", heading, first.text, other.(answer).text, unknown.(answer).text)
}

// agreeOnUses fails if the cells of a column have made something else of it in another file with the same headings.
func (l *layout) agreeOnUses() error {
	header := strings.Join(slices.Sorted(slices.Values(l.headings)), separator)
	for column, heading := range l.headings {
		use := "no sensor"
		if slices.Contains(l.values, column) {
			use = "a sensor"
		} else if slices.ContainsFunc(l.statuses, func(c statusColumn) bool { return c.column == column && c.speaks() }) {
			use = "a quality"
		}
		if heading == "" || slices.Index(l.headings, heading) != column || !slices.ContainsFunc(l.sample, func(r *row) bool { return !isMissing(r.cell(column)) }) {
			continue
		}
		if earlier, differs := l.differs(columnUse{header, heading}, use); differs {
			return ambiguous("the column %[1]q seems to be %[2]s here, and %[3]s in %[4]s; name the sensors with --sensor-columns, or give --column quality=%[1]q or --ignore %[1]q",
				heading, use, earlier.text, earlier.file)
		}
	}
	return nil
}

// agreeOnKind fails if a sensor has words in one file and numbers in another.
func (d *readingsDecoder) agreeOnKind(to *reading) error {
	if d.allText || d.Mixed == "split" || to.Reject != "" || to.mayBeGap {
		return nil
	} else if isText, isKnown := d.isText[to.sensor]; isKnown && isText == to.IsText {
		return nil
	}
	d.isText[to.sensor] = to.IsText
	kind := map[bool]string{true: "words", false: "numbers"}[to.IsText]
	if earlier, differs := d.differs(sensorKind(cloned(to.sensor)), kind); differs {
		return ambiguous("the sensor %q has %s here, and %s in %s; give --mixed-sensors split to save each as it is, or --table %s to save both as text",
			to.sensor[sensorColumn], kind, earlier.text, earlier.file, d.textTable)
	}
	return nil
}

// agreeOnSteady fails if a steady column has another text beside one of a row's sensors in another file.
func (d *readingsDecoder) agreeOnSteady(key cellKey, text string) error {
	heading := d.headings[key.column]
	question := steadyText{heading: cmp.Or(vocabulary.Plain(heading), heading), nth: count(d.headings[:key.column], func(other string) bool { return vocabulary.Plain(other) == vocabulary.Plain(heading) })}
	for _, column := range d.values {
		question.sensor = cloned(key.Sensor)
		question.sensor[sensorColumn] = d.sensorName(question.sensor, column)
		if earlier, differs := d.differs(question, text); differs {
			return errUnsteady(heading, earlier.text, text)
		}
	}
	return nil
}
