package httpapi_test

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
)

func TestHugeTokenIsRefusedBeforeAnErrorQuotesIt(t *testing.T) {
	cluster := nodetest.Start(t, 1, func(c *node.Config) { c.MemoryBytes = 256 << 20 })
	const size = 16 << 20
	for body, want := range map[string]int{
		strings.Repeat("\xff", size) + " value=1":                          http.StatusRequestEntityTooLarge,
		strings.Repeat("\u0080\\,", size/4) + " value=1":                   http.StatusRequestEntityTooLarge,
		tags + ` note="` + strings.Repeat("\xff\xff,\n\\\"", size/6) + `"`: http.StatusRequestEntityTooLarge,
		tags + strings.Repeat(",a=b", size/4) + " value=1":                 http.StatusBadRequest,
	} {
		if got := send(t, "POST", cluster.HTTPURL(0)+"/write", body, "Authorization", "Token "+cluster.Keys.Admin.Token); got.status != want {
			t.Errorf("%.50q got %d, want %d", body, got.status, want)
		}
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
