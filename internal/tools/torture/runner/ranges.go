package runner

import (
	"errors"
	"strconv"
	"strings"
	"unicode"
)

// RangesSQL is the query whose rows ParseRanges takes.
const RangesSQL = "SELECT range_id, start_key, voters, problem FROM shoal.ranges"

// Range is a row of shoal.ranges.
type Range struct {
	ID int
	// Start is a path of a plant's, a line's and a device's names.
	Start, Problem string
	Voters         []int
}

// ParseRanges returns at least one range, or an error.
func ParseRanges(rows [][]string) ([]Range, error) {
	if len(rows) == 0 {
		return nil, errors.New("shoal.ranges is empty")
	}
	ranges := make([]Range, len(rows))
	for i, row := range rows {
		id, err := strconv.Atoi(row[0])
		if err != nil {
			return nil, err
		}
		ranges[i] = Range{ID: id, Start: row[1], Problem: row[3]}
		for digits := range strings.FieldsFuncSeq(row[2], func(c rune) bool { return !unicode.IsDigit(c) }) {
			voter, _ := strconv.Atoi(digits)
			ranges[i].Voters = append(ranges[i].Voters, voter)
		}
	}
	return ranges, nil
}

// Path returns the names in Start, after an empty one.
func (r Range) Path() []string { return strings.SplitN(r.Start, "/", 4) }
