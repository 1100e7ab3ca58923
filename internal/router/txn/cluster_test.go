package txn_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/values/sqlstate"
)

func run(t *testing.T, conn *pgx.Conn, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		if _, err := conn.Exec(t.Context(), statement); err != nil {
			t.Fatalf("%s: %v", statement, err)
		}
	}
}

func count(t *testing.T, conn *pgx.Conn, from string) (n int) {
	t.Helper()
	if err := conn.QueryRow(t.Context(), "SELECT count(*) FROM "+from).Scan(&n); err != nil {
		t.Fatal(err)
	}
	return n
}

func TestWritesToATableThatAnotherNodeDroppedAreRefused(t *testing.T) {
	c := nodetest.Start(t, 3)
	writer, other := c.Connect(0), c.Connect(1)
	for create, insert := range map[string]string{
		"CREATE TABLE t (k int PRIMARY KEY)":           "INSERT INTO t VALUES (1)",
		"CREATE TABLE t (LIKE readings INCLUDING ALL)": "INSERT INTO t VALUES ('p', 'l', 'd', 's', now(), 1)",
	} {
		for _, also := range []string{"SELECT", "INSERT INTO equipment VALUES ('p', 'l', 'd')"} {
			run(t, writer, "DROP TABLE IF EXISTS t", create, "BEGIN", insert, also)
			run(t, other, "DROP TABLE t", create)
			_, err := writer.Exec(t.Context(), "COMMIT")
			if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != sqlstate.Conflict || count(t, other, "equipment") != 0 {
				t.Errorf("after %s and %s, the commit gave %v", insert, also, err)
			}
		}
	}
}

func TestOneOfThreeClientsMovesARowToAnotherRange(t *testing.T) {
	c := nodetest.Start(t, 3)
	clients := []*pgx.Conn{c.Connect(0), c.Connect(1), c.Connect(2)}
	run(t, clients[0], "SELECT shoal.split('p', 'l1')", "INSERT INTO equipment VALUES ('p', 'l0', 'd')")
	for round := range 20 {
		var group errgroup.Group
		moved := make([]int64, len(clients))
		for i, conn := range clients {
			group.Go(func() error {
				tag, err := conn.Exec(t.Context(), "UPDATE equipment SET line = $1 WHERE plant = 'p' AND line = $2 AND device = 'd'", fmt.Sprint("l", 1-round%2), fmt.Sprint("l", round%2))
				moved[i] = tag.RowsAffected()
				return err
			})
		}
		err := group.Wait()
		slices.Sort(moved)
		if err != nil || !slices.Equal(moved, []int64{0, 0, 1}) {
			t.Fatalf("in round %d the clients moved %v rows, with the error %v", round, moved, err)
		}
	}
}

func TestRowsOfALargeCommitCanBeChangedAtOnce(t *testing.T) {
	tier.Long(t)
	conn := nodetest.Start(t, 3).Connect(0)
	run(t, conn, "CREATE TABLE t (k int PRIMARY KEY, n int)", "INSERT INTO t SELECT k, 0 FROM generate_series(1, 30000) k", "UPDATE t SET n = 1 WHERE k = 30000")
	run(t, conn, "DELETE FROM t WHERE n = 0")
	if left := count(t, conn, "t"); left != 1 {
		t.Errorf("%d rows are left", left)
	}
}

func TestAPostToATableThatIsDroppedDuringItsUploadIsRefused(t *testing.T) {
	const create = "CREATE TABLE power (LIKE readings INCLUDING ALL)"
	c := nodetest.Start(t, 1)
	conn := c.Connect(0)
	run(t, conn, create)
	body, upload := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.HTTPURL(0)+"/api/v2/write", body)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", "Token "+c.Keys.Admin.Token)
	// The body is asked for only once the node has taken its catalog.
	request.Header.Set("Expect", "100-continue")
	go func() {
		_, err := io.WriteString(upload, "power,plant=p,line=l,device=d watts=1\n")
		if err == nil {
			_, err = conn.Exec(t.Context(), "DROP TABLE power; "+create)
		}
		upload.CloseWithError(err)
	}()
	response, err := (&http.Client{Transport: &http.Transport{ExpectContinueTimeout: time.Minute}}).Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	saved := count(t, c.Connect(0), "power") == 1
	if want := map[bool]int{true: http.StatusNoContent, false: http.StatusServiceUnavailable}[saved]; response.StatusCode != want {
		t.Errorf("the post got %s, and saved is %v", response.Status, saved)
	}
}
