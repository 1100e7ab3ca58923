package parse

import (
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
)

func residentBytes(t *testing.T) int64 {
	debug.FreeOSMemory()
	self, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	status, err := self.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	return int64(status.RssAnon)
}

func TestTheParserKeepsNoMemoryOfLongTexts(t *testing.T) {
	const textBytes, threads = 4 << 20, 8
	text := "select '" + strings.Repeat("a", textBytes) + "'"
	before, parsed := residentBytes(t), make(chan error)
	for range threads {
		go func() {
			// Each thread has an arena of its own, which it keeps until the test ends.
			runtime.LockOSThread()
			_, err := scanAll(text)[0].Parse()
			parsed <- err
			<-t.Context().Done()
		}()
		if err := <-parsed; err != nil {
			t.Fatal(err)
		}
	}
	if kept := residentBytes(t) - before; kept > 3*threads*textBytes {
		t.Errorf("%d MiB are still resident", kept>>20)
	}
}
