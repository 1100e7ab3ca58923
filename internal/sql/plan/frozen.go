package plan

import (
	"math"
	"strconv"
	"strings"

	"shoal/internal/sql/timeline"
	"shoal/internal/values/types"
)

// This file has the form in which a roll-up's states are frozen, as readings.

// CountState is the name of a part's first state. A state's name and a sensor's make the name under which it is frozen.
const CountState = "count:"

// failedState is the NaN that is frozen in place of a state whose computation raised an error.
const failedState = 0x7ff8_0000_fa11_ed00

// FailedState returns the value that makes every read of a frozen state fail, unless that has halves.
func FailedState() float64 { return math.Float64frombits(failedState) }

// IsFailedState reports whether a frozen value is FailedState.
func IsFailedState(value float64) bool { return math.Float64bits(value) == failedState }

// A time or an integer that no double precision can stand for is frozen as FailedState too. Its upper and its lower
// 32 bits then lie beside that, under its name with these before it.
const (
	UpperHalf = "upper:"
	LowerHalf = "lower:"
)

// FieldStates returns the names under which the fields of a summary are frozen, each as a state is. The first has the summary's own.
func FieldStates(state string, fields []timeline.Field) []string {
	names := Map(fields, func(f timeline.Field) string { return strings.TrimSuffix(state, ":") + "." + f.Name + ":" })
	names[0] = state
	return names
}

// PeriodPrefix starts the names of the only frozen readings that do not lie at their part's time. Each lies where a period of state_agg starts.
const PeriodPrefix = "period"

// PeriodState returns the name under which one word of a summary's periods is frozen.
func PeriodState(state string, word int) string {
	return PeriodPrefix + strconv.Itoa(word) + "." + state
}

// wordBytes is how many bytes of a text one double precision holds.
const wordBytes = 6

// AppendPeriodWords appends a period's state. A number that a double precision can stand for is one word.
// Any other is its length and at least one more, which hold its text.
func AppendPeriodWords(dst []float64, state string, isNumber bool) []float64 {
	if isNumber {
		if number, err := strconv.ParseFloat(state, 64); err == nil && timeline.StateName(types.NewFloat(number)) == state {
			return append(dst, number)
		}
	}
	dst = append(dst, float64(len(state)))
	for from := 0; from == 0 || from < len(state); from += wordBytes {
		var word uint64
		for i := from; i < min(from+wordBytes, len(state)); i++ {
			word |= uint64(state[i]) << (8 * (i - from))
		}
		dst = append(dst, float64(word))
	}
	return dst
}

// PeriodOfWords is the reverse of AppendPeriodWords. It reports whether the words are all there.
func PeriodOfWords(words []float64, isNumber bool) (state string, whole bool) {
	if len(words) == 1 {
		return timeline.StateName(types.NewFloat(words[0])), isNumber
	}
	if !(words[0] >= 0 && words[0] <= float64(wordBytes*(len(words)-1))) {
		return "", false
	}
	text := make([]byte, int(words[0]))
	for i := range text {
		text[i] = byte(uint64(words[1+i/wordBytes]) >> (8 * (i % wordBytes)))
	}
	return string(text), true
}
