package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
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
	tier.NoRace(t)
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

	const mixed = known + " s=2@\n" + known + ",quality=Bad t=\"b\"@\n" +
		"readings,plant=p,line=l,device=bad,quality=Bad s=1@\nreadings,plant=p,line=l,device=future s=1 9000000000\n" +
		"readings,plant=p,line=l,device=inexact s=9007199254740993i@\n"
	await(func(int) string { return strings.ReplaceAll(mixed, "@", " 1000000001") }, postReply{http.StatusServiceUnavailable, 1, 1, 4})

	// A value waits for room for its first status, also if another of its line is rejected.
	for line, want := range map[string]postReply{
		known + ",quality=Uncertain s=3 1000000002":                         {http.StatusServiceUnavailable, 0, 0, 1},
		known + ",quality=Uncertain s=9007199254740993i,t=\"c\" 1000000002": {http.StatusServiceUnavailable, 0, 1, 1},
		known + ",quality=Uncertain s=9007199254740993i 1000000002":         {http.StatusServiceUnavailable, 0, 1, 1},
	} {
		await(func(int) string { return line }, want)
	}

	// The newer readings of such a sensor come in a further piece, and would make the deferred ones late.
	var long strings.Builder
	const longLines = backend.AtomicReadings + 10
	for i := range longLines {
		fmt.Fprintf(&long, "%s%s s=3 %d\n", known, map[int]string{0: ",quality=Uncertain"}[i], 1000000002+i)
	}
	await(func(int) string { return long.String() }, postReply{http.StatusServiceUnavailable, 0, 0, longLines})

	// With no timestamps it cannot be sent again, so all of it is kept.
	await(func(int) string { return strings.ReplaceAll(mixed, "@", "") }, postReply{http.StatusBadRequest, 1, 5, 0})
	await(func(int) string { return known + " s=4,fresh=7\nreadings,plant=p,line=m,device=new motor.rpm=7" }, postReply{http.StatusBadRequest, 1, 2, 0})
	var kept string
	err := c.Connect(0).QueryRow(t.Context(), `SELECT string_agg(DISTINCT concat_ws(' ', device, sensor, reason), '; ' ORDER BY concat_ws(' ', device, sensor, reason))
		FROM rejected_readings WHERE value = 7`).Scan(&kept)
	if want := "known fresh new sensor; known stray device:m.new.motor.rpm stray device"; err != nil || kept != want {
		t.Errorf("got %q and %v, want %q", kept, err, want)
	}

	// No device of another plant may keep it, whose readers are others.
	await(func(int) string { return known + " s=5\nreadings,plant=q,line=m,device=new rpm=8" }, postReply{http.StatusBadRequest, 1, 1, 0})
	err = c.Connect(0).QueryRow(t.Context(), `SELECT string_agg(DISTINCT concat_ws(' ', plant, sensor, reason), '; ') FROM rejected_readings WHERE value = 8`).Scan(&kept)
	if want := "(strays) stray plant:q.m.new.rpm stray plant"; err != nil || kept != want {
		t.Errorf("got %q and %v, want %q", kept, err, want)
	}

	// These have one time and one value, and their names differ only in where their dots come from.
	const fresh = ",plant=p,line=l,device=new "
	await(func(int) string {
		return known + " s=5,power.x=9,l.new.y=9\npower,plant=p,line=l,device=known x=9\nl,plant=p,line=l,device=known new.y=9\n" +
			"readings" + fresh + "y=9,power.x=9\npower" + fresh + "x=9"
	}, postReply{http.StatusBadRequest, 1, 7, 0})
	var rows int
	if err := c.Connect(0).QueryRow(t.Context(), `SELECT count(DISTINCT sensor) FROM rejected_readings WHERE value = 9`).Scan(&rows); err != nil || rows != 7 {
		t.Errorf("%d of 7 readings are kept: %v", rows, err)
	}

	// These are more than one command, and appear together.
	var texts strings.Builder
	for i := range 1200 {
		fmt.Fprintf(&texts, "%s t=\"%d%s\",new=\"x\" %d\n", known, i, strings.Repeat("x", 4000), 1000000001+i)
	}
	await(func(int) string { return texts.String() }, postReply{http.StatusServiceUnavailable, 1200, 0, 1200})

	// These have so many bytes of names that they are decoded in parts.
	var named strings.Builder
	for i := range 4000 {
		fmt.Fprintf(&named, "%s,sensor=%s a=1,b=1,c=1,d=1,e=1,f=1,g=1,h=1,i=1,j=1 %d\n", known, strings.Repeat("x", 240), 1000000001+i)
	}
	await(func(int) string { return named.String() + known + " s=6" }, postReply{http.StatusBadRequest, 1, 40_000, 0})

	// A table that stores late readings checks a backlog first, and then saves it in one command, or in stages.
	if _, err := c.Connect(0).Exec(t.Context(), "ALTER TABLE readings SET (late_readings = 'store')"); err != nil {
		t.Fatal(err)
	}
	var backlog strings.Builder
	for i := range 20 {
		fmt.Fprintf(&backlog, "%s s=1 %d\n", known, time.Now().Add(time.Minute).Unix()+int64(i))
	}
	await(func(int) string {
		return known + " s=1 1000000000\n" + known + " s=1,fresh=1 999999999\n" + backlog.String()
	}, postReply{http.StatusServiceUnavailable, 21, 0, 2})
	await(func(int) string { return strings.ReplaceAll(texts.String(), "=known", "=long") + backlog.String() }, postReply{http.StatusServiceUnavailable, 20, 0, 2400})
}
