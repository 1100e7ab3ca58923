package node_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/network/pki"
	"shoal/internal/server/node"
	"shoal/internal/system/fault"
	"shoal/internal/tests/tier"
)

// logLines passes on what a node logs.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

// await skips to a line that has the text.
func (l logLines) await(t *testing.T, ended chan error, text string) {
	t.Helper()
	for timeout := time.After(time.Minute); ; {
		select {
		case line := <-l:
			if t.Log(strings.TrimSpace(line)); strings.Contains(line, text) {
				return
			}
		case err := <-ended:
			ended <- err
			t.Fatalf("the node ended with %v", err)
		case <-timeout:
			t.Fatalf("the node never logged %q", text)
		}
	}
}

func TestANodeThatIsStartedOnAFullDiskWaitsForRoom(t *testing.T) {
	tier.Long(t)
	keys, faults := t.TempDir(), new(fault.Injector)
	if _, err := pki.Init(keys, nil); err != nil {
		t.Fatal(err)
	}
	const anyPort = "127.0.0.1:0"
	config := node.Config{Dir: "node", KeysDir: keys, FS: vfs.NewMem(), Faults: faults, Listen: node.Addresses{Peer: anyPort, SQL: anyPort, HTTP: anyPort}}
	// The first run founds the cluster, the second restarts it, and the third is stopped while it waits.
	for _, freed := range []bool{true, true, false} {
		lines, ended := make(logLines, 1000), make(chan error, 1)
		config.Logger = slog.New(slog.NewTextHandler(lines, nil))
		faults.Set(fault.Plan{DiskFull: true})
		ctx, stop := context.WithCancel(t.Context())
		go func() { ended <- node.Run(ctx, config) }()
		lines.await(t, ended, "once the disk takes writes")
		if freed {
			faults.Set(fault.Plan{})
			lines.await(t, ended, "msg=started")
		}
		stop()
		if err := <-ended; err != nil {
			t.Fatal(err)
		}
	}
}
