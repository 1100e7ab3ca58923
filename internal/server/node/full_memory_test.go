package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

type postReply struct{ Status, Saved, Rejected, Refused int }

func postLines(ctx context.Context, c *nodetest.Cluster, body string) (reply postReply, _ error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.HTTPURL(0)+"/api/v2/write?precision=s", strings.NewReader(body))
	request.SetBasicAuth(c.Keys.Admin.User, c.Keys.Admin.Password)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	_ = json.NewDecoder(response.Body).Decode(&reply) // A 204 has no body.
	reply.Status = response.StatusCode
	return reply, nil
}

// A gateway drops a post that got 400. It sends one that got 503 again, which would double its saved lines that have no timestamp.
func TestANodeWithNoRoomLeavesNewSensorsWithTheirSender(t *testing.T) {
	const limit, known = 512 << 20, "readings,plant=p,line=l,device=known"
	c := nodetest.Start(t, 1)
	// It may take a few tries for the node to find that it is full.
	await := func(body func(try int) string, want postReply) {
		t.Helper()
		try := 0
		c.Eventually(func(ctx context.Context) error {
			try++
			if got, err := postLines(ctx, c, body(try)); err != nil || got != want {
				return fmt.Errorf("got %+v and %w, want %+v", got, err, want)
			}
			return nil
		})
	}
	await(func(int) string { return known + " s=1,t=\"a\" 1000000000" }, postReply{Status: http.StatusNoContent})
	ballast := make([]byte, limit*6/10)
	defer runtime.KeepAlive(ballast)
	runtime.GC()
	go c.Node(0).Memory().Run(t.Context(), func() int64 { return limit })
	await(func(try int) string { return fmt.Sprintf("readings,plant=p,line=l,device=d%d s=1", try) }, postReply{http.StatusServiceUnavailable, 0, 0, 1})

	await(func(int) string {
		return known + " s=2\n" + known + ",quality=Bad s=3\n" +
			"readings,plant=p,line=l,device=bad,quality=Bad s=1\nreadings,plant=p,line=l,device=future s=1 9000000000\n" +
			"readings,plant=p,line=l,device=inexact s=9007199254740993i\n"
	}, postReply{http.StatusBadRequest, 1, 1, 4})

	// These are more than one command, and appear together.
	var texts strings.Builder
	for i := range 1200 {
		fmt.Fprintf(&texts, "%s t=\"%d%s\",new=\"x\" %d\n", known, i, strings.Repeat("x", 4000), 1000000001+i)
	}
	await(func(int) string { return texts.String() }, postReply{http.StatusServiceUnavailable, 1200, 0, 1200})
}
