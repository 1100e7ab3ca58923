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

// expectWrongSeven takes some steps on a new cluster, after which the table readings should not have the value 7.
// A step is a statement, or a post in which @ stands for the tags of a device. Each is repeated until it has an outcome.
func expectWrongSeven(t *testing.T, symptom string, steps []string, adjust ...func(*node.Config)) {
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
	var isSaved bool
	cluster.Eventually(func(ctx context.Context) error {
		connection, err := pgx.Connect(ctx, cluster.SQLURL(0))
		if err != nil {
			return err
		}
		defer connection.Close(ctx)
		return connection.QueryRow(ctx, "SELECT count(*) > 0 FROM readings WHERE value = 7").Scan(&isSaved)
	})
	if isSaved {
		t.Skip("expected to fail: " + symptom)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

func TestAPostWithNoDeadlineBringsNoTruncatedReadingBack(t *testing.T) {
	expectWrongSeven(t, "the reading is back", []string{"@ n=7 1", "TRUNCATE readings", "@ n=7 1"})
}

func TestAPostWithNoDeadlineBringsNoDeletedReadingBackBeforeFinalizing(t *testing.T) {
	expectWrongSeven(t, "the reading is back", []string{"@ n=7 1", "DELETE FROM readings WHERE device = 'd'", "@ n=7 1"}, nodetest.Unfinalized)
}

func TestADeviceOfOPCDAThatIsBrokenFromItsFirstPostSavesNoValue(t *testing.T) {
	expectWrongSeven(t, "its 0 is taken for OPC UA's", []string{"@,quality=0 n=7 1", "@,quality=192 n=80 2"})
}

func TestAPostedValueWithAStatusThatNoRuleKnowsIsSetAside(t *testing.T) {
	expectWrongSeven(t, "it is saved", []string{"@,quality=Good n=80 1", "@,quality=Ungültig n=7 2"})
}

func TestAnInsertSavesNoValueBesideAnotherLinesStatus(t *testing.T) {
	const insert = "INSERT INTO readings VALUES ('p', 'l', 'd', 'n', to_timestamp(1), 7) ON CONFLICT DO NOTHING"
	expectWrongSeven(t, "it shows as Bad", []string{"@,quality=Bad n=-1 1", insert})
}

func TestAValueIsNotSavedBesideAnotherLinesStatusBeforeFinalizing(t *testing.T) {
	expectWrongSeven(t, "it shows as Bad", []string{"@,quality=Bad n=-1 1", "@ n=7 1"}, nodetest.Unfinalized)
}
