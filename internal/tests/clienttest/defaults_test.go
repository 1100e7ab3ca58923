package clienttest

import (
	"context"
	"errors"
	"net/url"
	"os/exec"
	"strings"
	"testing"
	"time"

	influxdb2 "github.com/influxdata/influxdb-client-go/v2"
	influxhttp "github.com/influxdata/influxdb-client-go/v2/api/http"
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/server/node/nodetest"
)

// psqlAs returns what psql prints, also if it fails. The address ends with a database, and perhaps with parameters.
func psqlAs(t *testing.T, cluster *nodetest.Cluster, user, database, command string) string {
	t.Helper()
	address, err := url.Parse(cluster.SQLURL(0))
	must(t, err)
	output, _ := exec.CommandContext(t.Context(), "psql", "--no-psqlrc", "-At", "-c", command, "postgres://"+user+":secret@"+address.Host+"/"+database).CombinedOutput()
	return string(output)
}

func TestPsqlReachesOnlyTheDatabaseSchemaAndTablesThatItIsMeantFor(t *testing.T) {
	need(t, "psql", "--version")
	t.Parallel()
	cluster := nodetest.Start(t, 1)
	const read = "SELECT n FROM shifts"
	for _, step := range []struct{ admin, database, command, want string }{
		{"CREATE USER plant PASSWORD 'secret'; CREATE TABLE shifts AS SELECT 4711 AS n", "shoal", read, "4711"},
		{"", "postgres", read, "4711"},
		{"", "plant", read, "4711"},
		{"", "", read, "4711"},
		{"", "staging", read, `database "staging" does not exist`},
		{"ALTER SYSTEM SET shoal.database_aliases = 'tsdb, Plant floor'", "Plant%20floor", read, "4711"},
		{"", "staging", read, `database "staging" does not exist`},
		{"", "shoal?options=-csearch_path%3Dstaging", read, `relation "shifts" does not exist`},
		{"", "shoal?options=-c%20search_path%3Dstaging,public", read, "4711"},
		{"", "shoal?options=--search-path%3Dshoal", `\dv nodes`, "shoal|nodes|view"},
		{"ALTER USER plant SET timezone = 'Asia/Tokyo'", "shoal", "SELECT to_timestamp(0)", "09:00:00+09"},
		{"", "shoal?options=-ctimezone%3DUTC", "SELECT to_timestamp(0)", "00:00:00+00"},
		{"SELECT shoal.limit_to_plants('plant', ARRAY['p2'])", "shoal", read, "GRANT SELECT ON shifts TO plant"},
		{"GRANT SELECT ON shifts TO plant", "shoal", read, "4711"},
		{"", "shoal", `\dp shifts`, "plant=r/admin"},
		{"REVOKE SELECT ON shifts FROM plant", "shoal", `\copy shifts TO STDOUT`, "permission denied for table shifts"},
	} {
		_, err := cluster.Connect(0).Exec(t.Context(), step.admin)
		must(t, err)
		if got := psqlAs(t, cluster, "plant", step.database, step.command); !strings.Contains(got, step.want) {
			t.Errorf("%+v gave %s", step, got)
		}
	}
}

func TestAnotherDatabaseIsLoggedUntilTheUpgradeIsFinalAndThenRefused(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 1, nodetest.AtVersion6)
	config, err := pgx.ParseConfig(cluster.SQLURL(0))
	must(t, err)
	config.Database = "tsdb"
	connection, err := pgx.ConnectConfig(t.Context(), config)
	must(t, err)
	must(t, connection.Close(t.Context()))
	cluster.Await(0, "SQL, database tsdb", "SELECT statement FROM shoal.audit_log WHERE action = 'login' AND statement LIKE '%database%'")
	cluster.Finalize(0)
	_, err = pgx.ConnectConfig(t.Context(), config)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); !ok || refusal.Code != pgerrcode.InvalidCatalogName {
		t.Errorf("the login gave %v", err)
	}
}

func TestTheInfluxDBClientKeepsItsLinesUntilItsBucketIsListed(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 1)
	client := influxdb2.NewClientWithOptions(cluster.HTTPURL(0), cluster.Keys.Admin.Token, influxdb2.DefaultOptions().SetBatchSize(1))
	defer client.Close()
	must(t, client.WriteAPIBlocking("", "production").WriteRecord(t.Context(), "readings,plant=p,line=l,device=d t=20 1"))
	writer, refused := client.WriteAPI("", "second"), make(chan struct{}, 1)
	// The client calls this only for a batch that it is about to keep.
	writer.SetWriteFailedCallback(func(string, influxhttp.Error, uint) bool {
		select {
		case refused <- struct{}{}:
		default:
		}
		return true
	})
	writer.WriteRecord("readings,plant=p,line=l,device=d kept=1 1")
	select {
	case <-refused:
	case <-time.After(time.Minute):
		t.Fatal("the client has kept no batch")
	}
	admin := cluster.Connect(0)
	_, err := admin.Exec(t.Context(), "ALTER SYSTEM SET shoal.buckets = 'production, second'")
	must(t, err)
	cluster.Eventually(func(ctx context.Context) error {
		// It tries again only with its next batch.
		writer.WriteRecord("readings,plant=p,line=l,device=d t=20 1")
		return admin.QueryRow(ctx, "SELECT 1 FROM readings WHERE sensor = 'kept'").Scan(nil)
	})
}
