package httpapi_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/httpapi"
	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

func TestHugeTokenIsNeverQuotedWhole(t *testing.T) {
	cluster := nodetest.Start(t, 1, func(c *node.Config) { c.MemoryBytes = 256 << 20 })
	const size = 16 << 20
	for body, want := range map[string]int{
		strings.Repeat("\xff", size) + " value=1":                          http.StatusBadRequest,
		strings.Repeat("\u0080\\,", size/4) + " value=1":                   http.StatusBadRequest,
		tags + ` note="` + strings.Repeat("\xff\xff,\n\\\"", size/6) + `"`: http.StatusBadRequest,
		tags + strings.Repeat(",a=b", size/4) + " value=1":                 http.StatusBadRequest,
	} {
		if got := send(t, "POST", cluster.HTTPURL(0)+"/write", body, "Authorization", "Token "+cluster.Keys.Admin.Token); got.status != want || len(got.body) > 4096 {
			t.Errorf("%.50q got %d, want %d", body, got.status, want)
		}
	}
}

func TestABatchOverTheLimitIsSavedInPartsOrHalvedByItsClient(t *testing.T) {
	tier.Long(t)
	const lines = 1000
	cluster := nodetest.Start(t, 1)
	var batch strings.Builder
	wave := strings.Repeat("0.25 0.5\n", 4000)
	for i := range lines {
		fmt.Fprintf(&batch, "%s n=1,x=\"%s\",y=\"%[2]s\" %d\n", tags, wave, i)
	}
	body := zipped(batch.String() + "malformed")
	post := func(path, body string) reply {
		return send(t, "POST", cluster.HTTPURL(0)+path+"?precision=s", body, "Authorization", "Token "+cluster.Keys.Admin.Token, "Content-Encoding", "gzip")
	}
	if got := post("/api/v2/write", body); got.status != 413 || !strings.Contains(got.body, "limit of 64 MiB") || queryText(t, cluster.Connect(0), "SELECT count(*) FROM readings") != "0" {
		t.Errorf("version 2 got %d %s", got.status, got.body)
	}
	if got := post("/write", body); got.status != 400 || !strings.Contains(got.body, fmt.Sprintf("3000 readings saved, 0 kept in rejected_readings, 1 lines malformed; line %d:", lines*8001+1)) {
		t.Errorf("version 1 got %d %s", got.status, got.body)
	}
	if got := queryText(t, cluster.Connect(0), "SELECT (SELECT sum(value) FROM readings), count(*) FROM text_readings"); got != "1000 2000" {
		t.Errorf("%s are saved", got)
	}
	if got := post("/write", zipped(strings.Repeat("x", httpapi.MaxBodyBytes+1))); got.status != 413 || json.Valid([]byte(got.body)) {
		t.Errorf("Telegraf would drop its batch on %d %s", got.status, got.body)
	}
}

// spillWatcher is a body that looks into a folder when nearly all of it has been sent.
type spillWatcher struct {
	*strings.Reader
	look func()
}

func (s spillWatcher) Read(into []byte) (int, error) {
	if s.Len() < 1<<20 {
		s.look()
	}
	return s.Reader.Read(into)
}

func TestFormOfAQueryIsNeverWrittenToDisk(t *testing.T) {
	cluster, spill := nodetest.Start(t, 1), t.TempDir()
	t.Setenv("TMPDIR", spill)
	form := "--b\r\nContent-Disposition: form-data; name=\"f\"; filename=\"f\"\r\n\r\n" + strings.Repeat("x", 100<<20)
	request, _ := http.NewRequestWithContext(t.Context(), "POST", cluster.HTTPURL(0)+"/query", struct{ io.Reader }{spillWatcher{strings.NewReader(form), func() {
		if files, _ := os.ReadDir(spill); len(files) > 0 {
			t.Error("the form is in the temporary folder")
		}
	}}})
	request.Header.Set("Authorization", "Token "+cluster.Keys.Admin.Token)
	request.Header.Set("Content-Type", "multipart/form-data; boundary=b")
	// The node may hang up before the client reads its reply.
	if response, err := http.DefaultClient.Do(request); err == nil {
		response.Body.Close()
		if response.StatusCode != http.StatusRequestEntityTooLarge {
			t.Errorf("got %s", response.Status)
		}
	}
}

func TestPostThatIsKeptOpenEndsWithItsToken(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	token := queryText(t, admin, "SELECT shoal.create_token('gateway', 'write')")
	body, sender := io.Pipe()
	request, _ := http.NewRequestWithContext(t.Context(), "POST", cluster.HTTPURL(0)+"/api/v2/write", body)
	request.Header.Set("Authorization", "Token "+strings.TrimSpace(token))
	// The client then sends the body only once the node has accepted the token, and reads.
	request.Header.Set("Expect", "100-continue")
	go func() {
		defer sender.Close()
		_, _ = io.WriteString(sender, tags+" a=1\n")
		_, _ = io.WriteString(sender, tags+" b=1\n")
		_, _ = admin.Exec(t.Context(), "SELECT shoal.drop_token('gateway'), pg_sleep(0.2)")
	}()
	response, err := (&http.Client{Transport: &http.Transport{ExpectContinueTimeout: time.Minute}}).Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusUnauthorized {
		t.Errorf("got %s", response.Status)
	}
}
