package recovery

import (
	"errors"
	"slices"
	"testing"
)

func TestNoStepFollowsARevivalFromTheSameSurvey(t *testing.T) {
	var r revivals
	var ran []string
	step := func(name string, err error) func() error {
		return func() error {
			ran = append(ran, name)
			return err
		}
	}
	failure := errors.New("failed")
	if err := r.revive(3, 5, step("failed", failure)); !errors.Is(err, failure) {
		t.Errorf("a revival that failed gave %v", err)
	}
	err := errors.Join(
		r.prepare(3, 5, step("salvage", nil)), r.revive(3, 5, step("revive", nil)),
		r.prepare(3, 5, step("slower salvage", nil)), r.revive(3, 5, step("slower revive", nil)),
		r.revive(4, 5, step("other range", nil)), r.revive(3, 6, step("later survey", nil)),
	)
	if want := []string{"failed", "salvage", "revive", "other range", "later survey"}; err != nil || !slices.Equal(ran, want) {
		t.Errorf("ran %q, want %q: %v", ran, want, err)
	}
}
