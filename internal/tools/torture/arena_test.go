package torture_test

import (
	"context"
	"io"
	"testing"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
	"shoal/internal/tools/torture"
)

// A terminal sends Ctrl-C to the nodes too.
func TestANodeThatEndsIsAViolationUnlessTheRunWasInterrupted(t *testing.T) {
	tier.Long(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	a, err := torture.StartArena(ctx, torture.Config{Program: clitest.Program(t), Output: io.Discard}, t.TempDir(), 2, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	if violations := a.InterruptNode(0); violations != 1 {
		t.Errorf("during the run, it made %d violations", violations)
	}
	interrupt()
	if violations := a.InterruptNode(1); violations != 0 {
		t.Errorf("after the interruption, it made %d violations", violations)
	}
}
