package importer

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/values/types"
)

// exportedTime matches a timestamptz as COPY writes it. Hardly another program leaves out the minutes of the offset.
var exportedTime = regexp.MustCompile(`^(|-?infinity|\d{4,}-\d\d-\d\d \d\d:\d\d:\d\d(\.\d+)?[-+]\d\d(:(0[1-9]|[1-5]\d)|:\d\d:\d\d)?( BC)?)$`)

// findExport sets exportTypes if COPY could have written the header, for any of the table's columns in any order.
func (s *sheet) findExport() {
	if s.quotesAll || s.header.line != 1 || len(s.headings) != len(s.header.written) || slices.ContainsFunc(s.header.written, isPadded) {
		return
	}
	// Spreadsheets write other delimiters and line ends far more often than COPY does, so those count only under the table's whole header.
	isWhole := slices.EqualFunc(s.headings, s.columns, func(heading string, column pgconn.FieldDescription) bool { return heading == column.Name })
	if !isWhole && (s.delimiter != ',' || s.header.endsInCR) {
		return
	}
	exportTypes := make([]types.Type, len(s.headings))
	for _, column := range s.columns {
		heading := cmp.Or(s.Columns[column.Name], column.Name)
		if i := slices.Index(s.headings, heading); i >= 0 {
			exportTypes[i] = types.Type(column.DataTypeOID)
		}
	}
	for _, column := range s.columns {
		if slices.ContainsFunc(matches(s.headings, cmp.Or(s.Columns[column.Name], column.Name)), func(i int) bool { return exportTypes[i] == 0 }) {
			return
		}
	}
	if s.exportTypes = exportTypes; s.time >= 0 {
		exportTypes[s.time] = types.Timestamptz
	}
}

func isPadded(cell string) bool { return cell != strings.TrimSpace(cell) }

// isExported reports whether a row is Parquet's, or is as COPY writes one, so that its spaces and its NaN are data.
func (s *sheet) isExported(r *row) bool {
	return s.isParquet() || len(r.written) == len(s.exportTypes) && where(len(r.written), func(i int) bool {
		t := s.exportTypes[i]
		return t != 0 && t.Category() != types.StringCategory && t != types.JSON && isPadded(r.written[i]) || t == types.Timestamptz && !exportedTime.MatchString(r.cell(i))
	}) == nil
}

// isNotFinite reports whether a cell is how COPY writes a float that is not finite.
func isNotFinite(cell string) bool {
	return cell == "NaN" || strings.TrimPrefix(cell, "-") == "Infinity"
}

// keepsBlank reports whether a row whose cells are all empty is one of the table. COPY writes a row of nulls as a spreadsheet writes a gap.
func (s *sheet) keepsBlank(b *block, r *row) bool {
	hasText := func(column int) bool {
		_, present := s.text(r, column)
		return present && s.exportTypes != nil && s.exportTypes[column] != 0 && s.exportTypes[column].Category() == types.StringCategory
	}
	switch {
	case len(r.written) != len(s.headings):
	case where(len(r.written), hasText) != nil:
		return true
	case s.BlankRows != "" || s.isParquet():
		return s.BlankRows != "skip"
	case s.takesNulls && s.isExported(r) && !r.endsInCR:
		b.report(r.line, ambiguous("the row is blank, or is a row of nulls; give --blank-rows skip or --blank-rows keep"))
	case s.takesNulls:
		b.leftOut["blank rows; --blank-rows keep saves them as rows of nulls"]++
	}
	return false
}
