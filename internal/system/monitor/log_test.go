package monitor

import (
	"io"
	"strings"
	"testing"
)

func TestALogThatNobodyReadsHoldsUpNoWriterAndKeepsItsFirstLines(t *testing.T) {
	in, out := io.Pipe()
	q, line := NewLogQueue(out), strings.Repeat("x", 1023)+"\n"
	for range 4 * maxUnwrittenBytes / len(line) {
		_, _ = io.WriteString(q, line)
	}
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	go func() {
		<-drained
		_ = out.Close()
	}()
	if written, _ := io.ReadAll(in); len(written) < maxUnwrittenBytes || len(written) > 2*maxUnwrittenBytes || len(written)%len(line) != 0 {
		t.Errorf("%d bytes were written", len(written))
	}
}
