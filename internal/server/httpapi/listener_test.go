package httpapi

import (
	"net"
	"testing"
	"time"

	"shoal/internal/system/cpu"
)

// Only the kernel's own clock dates what a socket receives, so this test has to wait.
func TestARequestsWaitInTheSocketOfAPausedNodeIsKnown(t *testing.T) {
	const pause = 4 * noticedWait
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	client, err := net.Dial("tcp", socket.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	accepted, err := NewListener(cpu.Listener{Acceptor: socket}, nil, nil).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	if _, err := client.Write([]byte("POST")); err != nil {
		t.Fatal(err)
	}
	if _, err := accepted.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(pause)
	conn, read := accepted.(*clientConn), time.Now()
	if waited := conn.waitInSocket(read); waited < pause/2 {
		t.Errorf("it is said to have waited %v", waited)
	}
	if conn.answeredAt = read; conn.waitInSocket(read) != 0 {
		t.Error("the wait for the client's own last request counts")
	}
}
