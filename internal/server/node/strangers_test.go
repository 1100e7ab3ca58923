package node_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

func dialAndSend(t *testing.T, address, text string) net.Conn {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	_, _ = io.WriteString(socket, text)
	return socket
}

func TestStrangersNeitherPileUpNorShutOthersOut(t *testing.T) {
	tier.Long(t)
	const strangers, mostKept = 700, 512
	cluster := nodetest.Start(t, 1, func(c *node.Config) { c.MemoryBytes = 256 << 20 })
	addresses, session := cluster.Node(0).Addresses(), cluster.Connect(0)
	post := fmt.Sprintf("POST /write HTTP/1.1\r\nHost: shoal\r\nAuthorization: Token %s\r\nContent-Length: 0\r\n\r\n", cluster.Keys.Admin.Token)
	expectPost := func(gateway net.Conn) {
		t.Helper()
		_, _ = io.WriteString(gateway, post)
		if reply, err := http.ReadResponse(bufio.NewReader(gateway), nil); err != nil || reply.StatusCode != http.StatusNoContent || reply.Body.Close() != nil {
			t.Fatalf("a gateway got %v, %v", reply, err)
		}
	}
	gateway := dialAndSend(t, addresses.HTTP, "")
	expectPost(gateway)

	// The HTTP strangers have had a reply, so that only their number can end them.
	for address, greeting := range map[string]string{addresses.SQL: "\x00\x00", addresses.HTTP: "GET /ping HTTP/1.1\r\nHost: shoal\r\n\r\n", addresses.Peer: "\x16\x03"} {
		var open atomic.Int64
		for range strangers {
			socket := dialAndSend(t, address, greeting)
			open.Add(1)
			go func() {
				_, _ = io.Copy(io.Discard, socket)
				open.Add(-1)
			}()
		}
		// No port's timeout ends a connection this soon.
		for deadline := time.Now().Add(9 * time.Second); open.Load() > mostKept; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Errorf("%d strangers are still connected to %s", open.Load(), address)
				break
			}
		}
	}

	expectPost(gateway)
	expectPost(dialAndSend(t, addresses.HTTP, ""))
	if err := session.Ping(t.Context()); err != nil {
		t.Error(err)
	}
	cluster.Connect(0)
	cluster.Add()
}

func TestRefusalDoesNotWaitForTheBody(t *testing.T) {
	socket := dialAndSend(t, nodetest.Start(t, 1).Node(0).Addresses().HTTP, "POST /write HTTP/1.1\r\nHost: shoal\r\nContent-Length: 100\r\n\r\n")
	_ = socket.SetDeadline(time.Now().Add(20 * time.Second))
	if reply, err := io.ReadAll(socket); err != nil || !strings.HasPrefix(string(reply), "HTTP/1.1 401") {
		t.Errorf("got %.30q and %v", reply, err)
	}
}

func TestThousandsOfHeadersAreNotKept(t *testing.T) {
	address := nodetest.Start(t, 1).Node(0).Addresses().HTTP
	for headers, wantServed := range map[int]bool{100: true, 9000: false} {
		request := "GET /ping HTTP/1.1\r\nHost: shoal\r\n" + strings.Repeat("a:\r\n", headers) + "\r\n"
		socket := dialAndSend(t, address, "")
		// The count starts anew with each request.
		for replies, i := bufio.NewReader(socket), 0; i < 5; i++ {
			_, _ = io.WriteString(socket, request)
			reply, err := http.ReadResponse(replies, nil)
			if served := err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusNoContent; served != wantServed {
				t.Errorf("a request with %d headers got %v, %v", headers, reply, err)
			}
		}
	}
}
