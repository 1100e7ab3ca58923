package acceptance

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func (c *cluster) awaitMigration(t *testing.T) {
	for _, node := range c.Nodes {
		eventually(t, func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.HTTPURL+"/metrics", nil)
			check(t, err)
			request.Header.Set("Authorization", "Token "+c.Token)
			reply, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			if text, err := io.ReadAll(reply.Body); !strings.Contains(string(text), "\nshoal_unmigrated_ranges 0\n") {
				return errors.Join(errors.New("some history is not migrated"), err)
			}
			return nil
		})
	}
}

func TestAMigrationThatIsKilledAgainAndAgainLosesNothing(t *testing.T) {
	t.Setenv("SHOAL_TRUST_FILES", "true") // The files are copies.
	t.Setenv("SHOAL_SEAL_SOON", "true")
	for _, r := range releases {
		t.Run(string(r), func(t *testing.T) {
			dir := r.unpack(t, "killed")
			c := startCluster(t, dir, 4)
			killAndStart := func() {
				for _, node := range c.Nodes {
					check(t, syscall.Kill(node.PID, syscall.SIGKILL))
				}
				_ = stop(c.process) // It reports its nodes' deaths.
				c = startCluster(t, dir, 4)
			}
			for _, life := range []time.Duration{0, 30, 100, 250} {
				time.Sleep(life * time.Millisecond)
				killAndStart()
			}
			r.expectData(c.connect(t, 0))
			c.awaitMigration(t)
			killAndStart()
			files := 0
			for i, node := range c.Nodes {
				r.expectData(c.connect(t, i))
				held, err := os.ReadDir(filepath.Join(node.Dir, "segments"))
				check(t, err)
				files += len(held)
			}
			if files == 0 {
				t.Error("no node has a segment")
			}
			r.expectWritesWork(t, c, dir)
		})
	}
}
