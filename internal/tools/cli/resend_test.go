package cli_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

// A command leaves a paused node, and ends. What it saved is removed, and only then does the node read what it was sent.
func TestAStatementThatWaitedInAPausedNodeUndoesNoDeletion(t *testing.T) {
	tier.Long(t)
	const tables = "CREATE TABLE orders (id int PRIMARY KEY); ALTER TABLE readings SET (backfill = on)"
	const all = "SELECT ((SELECT count(*) FROM readings) + (SELECT count(*) FROM rejected_readings) + (SELECT count(*) FROM orders))::text"
	good, bad, rows, saved := filepath.Join(t.TempDir(), "good.csv"), filepath.Join(t.TempDir(), "bad.csv"), filepath.Join(t.TempDir(), "rows.csv"), t.TempDir()
	const header = "plant,line,device,sensor,ts,value,quality\n"
	for path, text := range map[string]string{good: header + "p,l,d,s,2025-03-01T10:00:00Z,1,Good\n", bad: header + "p,l,d,s,2025-03-01T10:00:00Z,1,Bad\n", rows: "id\n1\n"} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	source := nodetest.Start(t, 1)
	// Its rows take several messages, so that a node can be paused among them.
	source.Await(0, "", tables+"; INSERT INTO orders SELECT generate_series(1, 20000)")
	mustRun(t, "backup", saved, "--url", source.SQLURL(0))

	restoring := []string{"restore", saved, "--table", "orders"}
	var cases sync.WaitGroup
	defer cases.Wait()
	for _, c := range []struct {
		name, text string
		args       []string
		// With stops, the command must fail, and is run again.
		stops   bool
		removal string
	}{
		{"import", `"readings" FROM STDIN`, []string{"import", good}, false, "DELETE FROM readings"},
		{"import and TRUNCATE", `"readings" FROM STDIN`, []string{"import", good}, false, "TRUNCATE readings"},
		{"backfill", `"readings" FROM STDIN`, []string{"import", "--backfill", good}, false, "DELETE FROM readings"},
		{"import of bad readings", "2025-03-01T10:00:00Z", []string{"import", bad}, false, "DELETE FROM rejected_readings"},
		{"import of rows", `COPY "public"."orders"`, []string{"import", "--table", "orders", rows}, true, "DELETE FROM orders"},
		{"restore", `"orders" FROM STDIN`, restoring, false, "DELETE FROM orders"},
		// This is the last row.
		{"restore that had begun", "\x00\x00\x00\x04\x00\x00\x4e\x20", restoring, false, "DELETE FROM orders"},
	} {
		cases.Go(func() {
			t.Run(c.name, func(t *testing.T) {
				cluster, p := nodetest.Start(t, 1), &pause{text: c.text, asMachine: true}
				cluster.Await(0, "", tables)
				said, err := shoal(t, slices.Concat(c.args, p.flags(t, cluster))...)
				if strings.Contains(said, "stopped answering") != c.stops {
					t.Fatalf("%v: %s", err, said)
				} else if c.stops {
					mustRun(t, append(c.args, "--url", cluster.SQLURL(0))...)
				}
				if valueOf(t, cluster, all) == "0" {
					t.Fatalf("nothing is saved: %s", said)
				}
				cluster.Await(0, "", c.removal)
				p.wake(t)
				if got := valueOf(t, cluster, all); got != "0" {
					t.Errorf("%s are back", got)
				}
			})
		})
	}
}
