package audit

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/contract/backend"
)

func TestAFleetThatConnectsMakesFewBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sizes := make(chan int, 2*maxAttempts)
		l := &Log{Now: func() int64 { return 1 }, Record: func(_ context.Context, events ...backend.Event) { sizes <- len(events) }}
		for request := range 3000 {
			l.Attempt(Entry{Action: Login, Name: "gateways", Client: fmt.Sprintf("10.0.0.%d:%d", request%200, request), EachRequest: true})
			l.Attempt(Entry{Action: LoginFailed, Name: fmt.Sprint("guess", request), Client: "10.0.1.1:1"})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(2 * attemptGap)
		batches, entries := len(sizes), 0
		for range batches {
			entries += <-sizes
		}
		if batches > attemptBurst+3 || entries != 200+maxAttempts {
			t.Errorf("%d entries came in %d batches", entries, batches)
		}
	})
}

func TestAFleetOfGatewaysHidesNoLoginBySQL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		last := make(chan backend.Event, 1)
		l := &Log{Now: func() int64 { return 1 }, Record: func(_ context.Context, events ...backend.Event) {
			if e := events[len(events)-1]; e.User == "admin" {
				last <- e
			}
		}}
		for gateway := range 2 * maxAttempts {
			l.Attempt(Entry{Action: Login, Name: fmt.Sprint("gateway", gateway), EachRequest: true})
		}
		l.Attempt(Entry{Action: Login, Name: "admin"})
		if time.Sleep(time.Hour); len(last) == 0 {
			t.Error("the admin's login is not in the log")
		}
	})
}
