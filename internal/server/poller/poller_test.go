package poller

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/values/topology"
)

// start returns an Intake whose snapshots show the counter as it was when they were asked for.
func start(t *testing.T, counter *atomic.Uint64, clockAnswers bool) *Intake {
	in, err := New(Config{
		Line: cpu.New(2, cpu.RealRuntime()).Line(),
		Beat: func(bool) time.Duration { return time.Millisecond },
		Prefetch: func(ready func()) backend.SnapshotFunc {
			stamp := topology.Stamp(counter.Load())
			if clockAnswers {
				go ready()
			}
			return func(context.Context) (backend.Snapshot, error) { return backend.Snapshot{Stamp: stamp}, nil }
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(in.Close)
	return in
}

func connect(t *testing.T, in *Intake) (client net.Conn, server *Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if client, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.AcceptTCP()
	if err == nil {
		server, err = in.Adopt(accepted)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func TestASnapshotIsAskedForAfterItsInput(t *testing.T) {
	for _, clockAnswers := range []bool{true, false} {
		var counter, prefetched atomic.Uint64
		in := start(t, &counter, clockAnswers)
		var running sync.WaitGroup
		for range 8 {
			client, server := connect(t, in)
			running.Go(func() {
				for i := range 2000 {
					_, _ = client.Write(binary.LittleEndian.AppendUint64(nil, counter.Add(1)))
					if i%10 == 0 {
						time.Sleep(time.Millisecond)
					}
				}
				client.Close()
			})
			running.Go(func() {
				buffer := make([]byte, 128)
				for n, err := server.Read(buffer); err == nil; n, err = server.Read(buffer) {
					if take := server.TakeSnapshot(); take != nil {
						prefetched.Add(1)
						snapshot, _ := take(t.Context())
						if sent := binary.LittleEndian.Uint64(buffer[n-8:]); uint64(snapshot.Stamp) < sent {
							t.Errorf("input sent at %d came with a snapshot of %d", sent, snapshot.Stamp)
						}
					}
				}
			})
		}
		running.Wait()
		if prefetched.Load() == 0 {
			t.Error("no input came with a snapshot")
		}
	}
}

func TestLargeTransfersArriveWhole(t *testing.T) {
	client, server := connect(t, start(t, new(atomic.Uint64), true))
	sent := make([]byte, 24<<20)
	rand.Read(sent)
	echoed := make(chan error, 1)
	go func() {
		received := make([]byte, len(sent))
		_, readErr := io.ReadFull(server, received)
		server.TakeSnapshot()
		_, writeErr := server.Write(received)
		if server.TakeSnapshot() != nil {
			writeErr = errors.New("a wait for room left a snapshot behind")
		}
		echoed <- errors.Join(readErr, writeErr)
	}()
	received := make([]byte, len(sent))
	_, writeErr := client.Write(sent)
	_, readErr := io.ReadFull(client, received)
	if err := errors.Join(writeErr, readErr, <-echoed); err != nil || !bytes.Equal(sent, received) {
		t.Errorf("the echo differs, with error %v", err)
	}
}

func TestWaitsCanBeEnded(t *testing.T) {
	_, server := connect(t, start(t, new(atomic.Uint64), true))
	time.AfterFunc(10*time.Millisecond, server.EndInput)
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a read after the end of input gave %v", err)
	}
	time.AfterFunc(10*time.Millisecond, server.Break)
	if _, err := server.Write(make([]byte, 64<<20)); err == nil {
		t.Error("a write that nobody read succeeded on a broken stream")
	}
}

func TestOnlyClientsThatWaitForEachAnswerAreHurried(t *testing.T) {
	conns := make([]*Conn, 40)
	for i := range conns {
		conns[i] = new(Conn)
	}
	for name, c := range map[string]struct {
		batch func(beat int) []*Conn
		hurry bool
	}{
		"one client":             {func(int) []*Conn { return conns[:1] }, true},
		"one and a passer-by":    {func(beat int) []*Conn { return conns[min(beat%100, 1):][:1] }, true},
		"all at every beat":      {func(int) []*Conn { return conns }, true},
		"a pool in rotation":     {func(beat int) []*Conn { return conns[beat%5*8:][:8] }, false},
		"a pool that is a stack": {func(beat int) []*Conn { return conns[:16-beat%4*4] }, false},
	} {
		var tempo tempo
		now := time.Unix(1, 0)
		for beat := range 1000 {
			now = now.Add(2 * time.Millisecond)
			if batch := c.batch(beat); tempo.note(now, batch, len(batch)) != c.hurry && beat >= fullBeats {
				t.Fatalf("%s: at beat %d, hurry is not %v", name, beat, c.hurry)
			}
		}
	}
}

func TestClientsThatWaitForEachAnswerAreHurriedBesideFewOtherRequests(t *testing.T) {
	conns := make([]*Conn, 104)
	for i := range conns {
		conns[i] = new(Conn)
	}
	for others, wanted := range map[int]bool{2: true, 10: false} {
		var tempo tempo
		now, hurried := time.Unix(1, 0), 0
		for beat := range 1000 {
			now = now.Add(2 * time.Millisecond)
			if batch := slices.Concat(conns[100:], conns[beat*others%100:][:others]); tempo.note(now, batch, len(batch)) {
				hurried++
			}
		}
		if !wanted && tempo.bound != 4 {
			t.Errorf("%d clients are known to be held back, of four", tempo.bound)
		}
		if wanted && hurried < 700 || !wanted && hurried > fullBeats {
			t.Errorf("beside %d other requests in each, %d batches of 1,000 were hurried", others, hurried)
		}
	}
}

func TestEndingInputIsNotTheClientsHangUp(t *testing.T) {
	_, server := connect(t, start(t, new(atomic.Uint64), true))
	server.EndInput()
	if server.HungUp() {
		t.Error("a client that is still listening counts as gone")
	}
	server.Break()
	if !server.HungUp() {
		t.Error("a broken stream does not")
	}
}

func TestABusyConnectionIsLeftAloneAndMissesNothing(t *testing.T) {
	var batches atomic.Int64
	in := start(t, new(atomic.Uint64), true)
	prefetch := in.config.Prefetch
	in.mu.Lock()
	in.config.Prefetch = func(ready func()) backend.SnapshotFunc { batches.Add(1); return prefetch(ready) }
	in.mu.Unlock()
	client, server := connect(t, in)
	expect := func(want string, wantErr error) {
		t.Helper()
		got := make([]byte, 16)
		if n, err := server.Read(got); string(got[:n]) != want || !errors.Is(err, wantErr) {
			t.Fatalf("got %q and %v, want %q and %v", got[:n], err, want, wantErr)
		}
	}
	for i, text := range []string{"first", "second", "third"} {
		if _, err := client.Write([]byte(text)); err != nil {
			t.Fatal(err)
		}
		if text == "third" {
			client.Close()
		}
		time.Sleep(20 * time.Millisecond)
		if got := batches.Load(); got != int64(i) {
			t.Fatalf("%d snapshots were asked for by %d reads", got, i)
		}
		expect(text, nil)
	}
	expect("", io.EOF)
}

func TestADriversStepsAreForeseen(t *testing.T) {
	// A query is q, and a step that needs no snapshot is a dot.
	for _, steps := range []string{"q", ".", ".q", ".q.", "..q.", ".qq.", "..qqq.."} {
		var h habit
		for i := range 20 * len(steps) {
			prompt := h.note(steps[i%len(steps)] == 'q')
			if i >= 4*len(steps)+4 && prompt != (steps[(i+1)%len(steps)] == '.') {
				t.Fatalf("%s: step %d was not foreseen", steps, i+1)
			}
		}
	}
	var h habit
	for i := range 1000 {
		if h.note(i%10 != 0) {
			t.Fatalf("a rare ping took query %d out of its batch", i+1)
		}
	}
}

func TestInputThatNeedsNoSnapshotWaitsForNoBeat(t *testing.T) {
	in, stuck, ended := start(t, new(atomic.Uint64), true), make(chan struct{}), make(chan struct{})
	defer close(ended)
	first := sync.OnceValue(func() time.Duration {
		close(stuck)
		<-ended
		return 0
	})
	in.config.Beat = func(bool) time.Duration { return first() }
	other, waiting := connect(t, in)
	_, _ = other.Write([]byte{0})
	_ = waiting.Rest(func() {}, true)
	<-stuck
	client, server := connect(t, in)
	for range 10 {
		server.habit.note(false)
	}
	server.MayRest = true
	for i := range byte(100) {
		got, resumed := []byte{0}, make(chan struct{})
		if _, err := server.Read(got); !errors.Is(err, ErrNoInput) || server.Rest(func() { close(resumed) }, false) != nil {
			t.Fatalf("it cannot rest after %v", err)
		}
		_, _ = client.Write([]byte{i})
		<-resumed
		if _, err := server.Read(got); err != nil || got[0] != i || server.TakeSnapshot() != nil {
			t.Fatalf("input %d came as %d, with %v or a snapshot", i, got[0], err)
		}
	}
}

func TestAHurriedBatchPausesOnlyForALongLineAndNeverLetsItRunDry(t *testing.T) {
	const roundTrip = time.Millisecond
	for backlog := time.Duration(0); backlog < 50*time.Millisecond; backlog += 100 * time.Microsecond {
		pause := hurriedPause(backlog)
		if pauses, long := pause > 0, backlog > 2*roundTrip; pauses != long || pauses && pause+roundTrip > backlog {
			t.Fatalf("a backlog of %v gives a pause of %v", backlog, pause)
		}
	}
}
