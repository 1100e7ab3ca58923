package fleet

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

// Number gives NaN, which equals nothing, for NULL and for junk.
func Number(text string) float64 {
	if v, err := strconv.ParseFloat(text, 64); err == nil {
		return v
	}
	return math.NaN()
}

// Triangle returns the sum of 1 to n.
func Triangle(n float64) float64 { return n * (n + 1) / 2 }

// Cells spells values as a row of an answer.
func Cells(values ...any) []string {
	row := make([]string, len(values))
	for i, v := range values {
		if at, ok := v.(time.Time); ok {
			v = at.UTC().Format("2006-01-02 15:04:05.999999+00")
		}
		row[i] = fmt.Sprint(v)
	}
	return row
}
