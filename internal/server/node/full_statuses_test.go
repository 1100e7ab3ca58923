package node_test

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

// A leader weighs each command of a long post by itself.
func TestALongPostToAFullNodeSavesNoValueWithoutItsStatus(t *testing.T) {
	tier.NoRace(t)
	const limit, known, lines = 512 << 20, "readings,plant=p,line=l,device=known", 1200
	c := nodetest.Start(t, 1)
	await := func(body func() string, isDone func(postReply) bool) (got postReply) {
		c.Eventually(func(ctx context.Context) (err error) {
			if got, err = postLines(ctx, c, body()); err == nil && !isDone(got) {
				err = fmt.Errorf("got %+v", got)
			}
			return err
		})
		return got
	}
	isSaved := func(got postReply) bool { return got.Status == http.StatusNoContent }
	await(func() string { return known + ` t="a" 1000000000` }, isSaved)
	ballast := make([]byte, limit*6/10)
	defer runtime.KeepAlive(ballast)
	runtime.GC()
	go c.Node(0).Memory().Run(t.Context(), func() int64 { return limit })
	devices := 0
	await(func() string { devices++; return fmt.Sprintf("readings,plant=p,line=l,device=d%d s=1 1", devices) }, func(got postReply) bool { return got.Refused > 0 })

	var texts strings.Builder
	for i := range lines {
		fmt.Fprintf(&texts, "%s,quality=Uncertain t=\"%d%s\" %d\n", known, i, strings.Repeat("x", 4000), 1000000001+i)
	}
	// A slow node may give up one try before it has saved any value.
	for range 2 {
		if isSaved(await(texts.String, func(got postReply) bool { return got.Refused+got.Rejected > 0 || isSaved(got) })) {
			t.Skip("cannot tell: the node had room again")
		}
	}
	var bare int
	c.Eventually(func(ctx context.Context) error {
		connection, err := pgx.Connect(ctx, c.SQLURL(0))
		if err != nil {
			return err
		}
		defer connection.Close(ctx)
		return connection.QueryRow(ctx, "SELECT count(*) FILTER (WHERE sensor = 't') - count(*) FILTER (WHERE sensor = 't.quality') - 1 FROM text_readings").Scan(&bare)
	})
	if bare > 0 {
		t.Errorf("%d values have no status", bare)
	}
}
