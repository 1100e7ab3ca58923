package builtin

import "shoal/internal/values/sqlstate"

// A call cannot be canceled, and its memory is counted only once it has returned,
// so these bound what one call may take.
const (
	// maxValueSize bounds the bytes of a string or array that a function builds.
	maxValueSize = 32 << 20
	// maxVectorSize bounds the bytes of the results of one Function.Apply.
	maxVectorSize = 128 << 20
	// maxSearchSteps bounds a string's length times that of a pattern.
	maxSearchSteps = 1 << 30
)

func checkSize(size int64) error {
	if size > maxValueSize {
		return sqlstate.Errorf(sqlstate.PastLimit, "a string or array cannot be larger than %d MiB", maxValueSize>>20)
	}
	return nil
}

func checkSearch(s, pattern string) error {
	if byteLength(s)*byteLength(pattern) > maxSearchSteps {
		return sqlstate.Errorf(sqlstate.PastLimit, "a pattern of %d bytes is too long for a string of %d bytes", len(pattern), len(s))
	}
	return nil
}
