// Package loopback gives a test addresses that no other test on the machine has.
//
// A server that must know its port before it listens, or that restarts, takes a fixed port below 8,000 on such an
// address. A port that was found free a moment ago is not safe: any socket can take it, and a child that is forked
// during the search holds the probe's listener until its exec.
package loopback

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
	"time"
)

// Network returns the first three parts of 254 addresses, such as "127.5.9.". They are the test's until it ends.
func Network(t testing.TB) string {
	t.Helper()
	for {
		network := fmt.Sprintf("127.%d.%d.", 1+rand.N(254), rand.N(256))
		claim, err := net.ListenPacket("udp", network+"1:7400")
		if err == nil {
			t.Cleanup(func() { _ = claim.Close() }) // Nothing has used it.
			return network
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatal(err)
		}
	}
}

// Host returns one address, which is the test's until it ends.
func Host(t testing.TB) string {
	t.Helper()
	return Network(t) + "1"
}

// AwaitClosed returns once nothing listens at some addresses. A listener that this process has closed lives on in
// each child that was forked before, until that child's exec.
func AwaitClosed(t testing.TB, addresses ...string) {
	t.Helper()
	for _, address := range addresses {
		for tries := 0; !refuses(address); tries++ {
			if tries == 3000 {
				t.Fatalf("something still listens at %s", address)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func refuses(address string) bool {
	conn, err := net.DialTimeout("tcp", address, 10*time.Millisecond)
	if err == nil {
		_ = conn.Close() // Nothing was sent.
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
