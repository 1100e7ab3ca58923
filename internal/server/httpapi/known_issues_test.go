package httpapi_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
)

// Each test of this file shows a known issue, and is expected to fail.

// savesSeven takes some steps on a new cluster, and reports whether the table readings then has the value 7.
// A step is a statement, or a post in which @ stands for the tags of a device. Each is repeated until it has an outcome.
func savesSeven(t *testing.T, steps []string, adjust ...func(*node.Config)) (isSaved bool) {
	t.Helper()
	t.Parallel()
	cluster := nodetest.Start(t, 1, adjust...)
	for _, step := range steps {
		if !strings.HasPrefix(step, "@") {
			cluster.Await(0, "", step)
			continue
		}
		cluster.Eventually(func(context.Context) error {
			body := strings.ReplaceAll(step, "@", "readings,plant=p,line=l,device=d")
			got := send(t, "POST", cluster.HTTPURL(0)+"/write?precision=s", body, "Authorization", "Token "+cluster.Keys.Admin.Token)
			if got.status >= http.StatusInternalServerError {
				return fmt.Errorf("%q got %d %s", step, got.status, got.body)
			}
			return nil
		})
	}
	cluster.Eventually(func(ctx context.Context) error {
		connection, err := pgx.Connect(ctx, cluster.SQLURL(0))
		if err != nil {
			return err
		}
		defer connection.Close(ctx)
		return connection.QueryRow(ctx, "SELECT count(*) > 0 FROM readings WHERE value = 7").Scan(&isSaved)
	})
	return isSaved
}

// expectToFail skips a test while its bug shows, and fails it once the bug has gone.
func expectToFail(t *testing.T, shows bool, symptom string) {
	t.Helper()
	if shows {
		t.Skip("expected to fail: " + symptom)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestAPostWithNoDeadlineBringsNoTruncatedReadingBack(t *testing.T) {
	isSaved := savesSeven(t, []string{"@ n=7 1", "TRUNCATE readings", "@ n=7 1"})
	expectToFail(t, isSaved, "the reading is back")
}

func TestAPostWithNoDeadlinePutsAnotherValueWhereOneWasJustDeleted(t *testing.T) {
	isSaved := savesSeven(t, []string{"@ n=8 1", "DELETE FROM readings WHERE device = 'd'", "@ n=7 1"})
	expectToFail(t, !isSaved, "it is rejected as late")
}

func TestAPostWithNoDeadlineBringsNoDeletedReadingBackBeforeFinalizing(t *testing.T) {
	isSaved := savesSeven(t, []string{"@ n=7 1", "DELETE FROM readings WHERE device = 'd'", "@ n=7 1"}, nodetest.Unfinalized)
	expectToFail(t, isSaved, "the reading is back")
}

func TestADeviceOfOPCDAThatIsBrokenFromItsFirstPostSavesNoValue(t *testing.T) {
	isSaved := savesSeven(t, []string{"@,quality=0 n=7 1", "@,quality=192 n=80 2"})
	expectToFail(t, isSaved, "its 0 is taken for OPC UA's")
}

func TestAnInsertSavesNoValueBesideAnotherLinesStatus(t *testing.T) {
	const insert = "INSERT INTO readings VALUES ('p', 'l', 'd', 'n', to_timestamp(1), 7) ON CONFLICT DO NOTHING"
	isSaved := savesSeven(t, []string{"@,quality=Bad n=-1 1", insert})
	expectToFail(t, isSaved, "it shows as Bad")
}

func TestAValueIsNotSavedBesideAnotherLinesStatusBeforeFinalizing(t *testing.T) {
	isSaved := savesSeven(t, []string{"@,quality=Bad n=-1 1", "@ n=7 1"}, nodetest.Unfinalized)
	expectToFail(t, isSaved, "it shows as Bad")
}

func TestHistoryCanBeLoadedAgainOnceTheRetentionIsReset(t *testing.T) {
	isSaved := savesSeven(t, []string{
		"ALTER TABLE readings SET (retention = '30 days')", "SELECT shoal.free_expired('readings')", "ALTER TABLE readings RESET (retention)", "@ n=7 1710324000",
	})
	expectToFail(t, !isSaved, "it is rejected as expired")
}
