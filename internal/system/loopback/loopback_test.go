package loopback_test

import (
	"net"
	"os/exec"
	"sync"
	"testing"

	"shoal/internal/system/loopback"
)

func TestAPortCanBeTakenAgainWhileOtherTestsStartPrograms(t *testing.T) {
	var starters sync.WaitGroup
	t.Cleanup(starters.Wait)
	for range 4 {
		starters.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	address := loopback.Host(t) + ":7400"
	for range 500 {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		if err := listener.Close(); err != nil {
			t.Fatal(err)
		}
		loopback.AwaitClosed(t, address)
	}
}
