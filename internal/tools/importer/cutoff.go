package importer

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
)

// A file that ends with no line end may be whole, or may have been cut off. Its last row counts only if it is like the rows before it.

const (
	// The last cell is compared with the mostPeers before it. leastPeers of them show how long a cell must be.
	leastPeers, mostPeers = 4, 200
	// A cut before the decimal mark leaves a tenth at most. That shows beside the nearPeers latest numbers, if each is over leastDrop times as large.
	nearPeers, leastDrop = 20, 5
)

var (
	errLacksCells = errors.New("the file seems to be cut off in this row, which has no line end and fewer cells than the others, so it is left out; if it is whole, end its line")
	errHalfACell  = errors.New("the file seems to be cut off in this row, which has no line end and a last cell that is shorter than the others, so it is left out; if it is whole, end its line")
)

// checkEnd takes the last row of a block. All of it is in doubt, since what it lacks may have made it bad or named its sensor.
func (s *sheet) checkEnd(r *row, b *block) error {
	if b.text[len(b.text)-1] == '\n' || r.endsInCR || len(r.cells) == 0 {
		return nil
	}
	isAsShort := func(other *row) bool { return other.line != r.line && len(other.written) == len(r.written) }
	if len(r.written) < len(s.headings) && !slices.ContainsFunc(s.sample, isAsShort) {
		return errLacksCells
	}
	last := len(r.written) - 1
	if _, isClosed := unquote(r.written[last]); !isClosed && isHalfACell(r.cell(last), s.peersOfLast(r, b)) {
		return errHalfACell
	}
	return nil
}

// peersOfLast returns the latest cells above a row's last one. They are those of its own sensor, if that has any.
func (s *sheet) peersOfLast(r *row, b *block) []string {
	var own, all []string
	column := len(r.written) - 1
	note := func(other *row) {
		if all = append(all, other.cell(column)); s.identityOf != nil && s.identityOf(other) == s.identityOf(r) {
			own = append(own, other.cell(column))
		}
	}
	for _, other := range s.sample {
		if other.line <= b.linesBefore {
			note(other)
		}
	}
	for other := range splitRows(string(b.text), s.delimiter, b.linesBefore) {
		if other.line > s.headEnd && other.line < r.line && len(other.cells) > 0 {
			note(other)
		}
	}
	if own != nil {
		all = own
	}
	return all[max(len(all)-mostPeers, 0):]
}

// isHalfACell reports whether a cell looks like the start of one such as its peers.
func isHalfACell(cell string, peers []string) bool {
	if slices.Contains(peers, cell) {
		return false
	}
	if cell == "" {
		return len(peers) >= leastPeers
	}
	peers = slices.DeleteFunc(slices.Clone(peers), isMissing)
	startsOne := slices.ContainsFunc(peers, func(peer string) bool { return strings.HasPrefix(peer, cell) })
	numbers := slices.DeleteFunc(slices.Clone(peers), func(peer string) bool { return !isNumeral(peer) })
	if isNumeral(cell) && len(numbers) > 0 {
		return isHalfANumber(cell, numbers, startsOne)
	}
	// Words differ in length. Codes and times do not.
	distinct := slices.Compact(slices.Sorted(slices.Values(peers)))
	haveOneLength := len(distinct) >= leastPeers && !slices.ContainsFunc(distinct, func(peer string) bool { return len(peer) != len(distinct[0]) })
	return startsOne || haveOneLength && len(cell) < len(distinct[0]) && !isMissing(cell)
}

// isNumeral reports whether a cell is a number in digits, as true and false are not.
func isNumeral(cell string) bool {
	return looksNumeric(cell) && strings.ContainsAny(cell, "0123456789")
}

func isHalfANumber(cell string, peers []string, startsOne bool) bool {
	all := func(peers []string, test func(peer string) bool) bool { return count(peers, test) == len(peers) }
	switch {
	case strings.ContainsAny(cell[len(cell)-1:], ".,"):
		return true
	case cell == "0" && all(peers, func(peer string) bool { return decimals(peer) == 0 && peer[0] != '0' }):
		// No longer whole number starts so.
		return false
	case decimals(cell) == 0 && cell != "0" && all(peers[max(len(peers)-nearPeers, 0):], func(peer string) bool { return size(peer) > leastDrop*size(cell) }):
		return true
	}
	isShortest := all(peers, func(peer string) bool { return len(peer) > len(cell) })
	isCoarsest := all(peers, func(peer string) bool { return decimals(peer) > decimals(cell) })
	return (isShortest || isCoarsest) && (len(peers) >= leastPeers || startsOne)
}

// decimals counts what follows a number's last mark.
func decimals(number string) int {
	if mark := strings.LastIndexAny(number, ".,"); mark >= 0 {
		return len(number) - mark - 1
	}
	return 0
}

// size returns a number's absolute value, or 0 if it has thousands marks.
func size(number string) float64 {
	value, _ := strconv.ParseFloat(strings.Replace(number, ",", ".", 1), 64)
	return math.Abs(value)
}
