package pgwire

import (
	"context"
	"runtime"
	"testing"
)

func TestALateCancelReachesOnlyThePortalThatWasRunning(t *testing.T) {
	// With one thread, the cancel's goroutine starts only when this one waits.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	statement, cancel := context.WithCancel(t.Context())
	reached := make(chan string, 1)
	p := &portal{cancel: func(error) { reached <- "the running one" }, resume: func() (struct{}, bool) {
		cancel()
		return struct{}{}, true
	}}
	(&connection{statement: statement}).advance(p)
	*p = portal{cancel: func(error) { reached <- "the next in its place" }}
	if got := <-reached; got != "the running one" {
		t.Errorf("the cancel reached %s", got)
	}
}
