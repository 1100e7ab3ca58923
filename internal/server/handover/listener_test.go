package handover

import (
	"io"
	"net"
	"testing"
)

// listen returns a port that passes its connections on and has no room, or with no taker the opposite.
func listen(t *testing.T, taker string, passes func([]byte) bool) *Listener {
	t.Helper()
	own, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	l, err := Listen(own, Config{Name: own.Addr().String(), Taker: func() string { return taker }, Passes: passes, HasRoom: func() bool { return taker == "" }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// expectKept fails unless a port serves a connection itself, from its first byte.
func expectKept(t *testing.T, l *Listener, text string) {
	t.Helper()
	client, err := net.Dial("tcp", l.Addr().String())
	if err == nil {
		_, err = io.WriteString(client, text)
	}
	if err != nil {
		t.Fatal(err)
	}
	client.Close()
	conn, err := l.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got, err := io.ReadAll(conn); err != nil || string(got) != text {
		t.Errorf("read %q and %v, want %q", got, err, text)
	}
}

func TestAConnectionStaysIfItsTakerIsDown(t *testing.T) {
	taker := listen(t, "", nil)
	giver := listen(t, taker.config.Name, nil)
	taker.Close()
	expectKept(t, giver, "hello")
}

func TestAConnectionStaysIfItsTakerIsFull(t *testing.T) {
	expectKept(t, listen(t, listen(t, "nobody", nil).config.Name, nil), "hello")
}

func TestAConnectionStaysIfItsTakerIsPaused(t *testing.T) {
	name := listen(t, "", nil).config.Name + "/paused"
	paused, err := net.ListenUnix("unix", address(name))
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	expectKept(t, listen(t, name, IsWrite), "POST /write HTTP/1.1\r\n")
}

func TestOnlyWritesArePassedOverHTTP(t *testing.T) {
	giver := listen(t, listen(t, "", nil).config.Name, IsWrite)
	for _, start := range []string{"GET /ready HTTP/1.1\r\n", "POST /writer HTTP/1.1\r\n", "\x16\x03\x01", ""} {
		expectKept(t, giver, start)
	}
}
