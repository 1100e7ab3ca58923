package objects

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// scripted returns a bucket whose server gives some replies in turn, and counts them.
func scripted(t *testing.T, replies ...http.HandlerFunc) (Store, *atomic.Int32) {
	asked := new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		replies[min(int(asked.Add(1)), len(replies))-1](w, request)
	}))
	t.Cleanup(server.Close)
	variables := map[string]string{"AWS_ENDPOINT_URL": server.URL, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
	store := mustOpen(t, "s3://bucket/place", func(name string) string { return variables[name] })
	store.(*bucket).answered.Store(true)
	return store, asked
}

func reply(status int, body string, headers ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		for pair := range slices.Chunk(headers, 2) {
			w.Header().Set(pair[0], pair[1])
		}
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

// page is a list's, which goes on if it has a token.
func page(token string, keys ...string) http.HandlerFunc {
	body := fmt.Sprintf("<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", token != "", token)
	for _, key := range keys {
		body += "<Contents><Key>" + key + "</Key></Contents>"
	}
	return reply(http.StatusOK, body+"</ListBucketResult>")
}

func listedNames(t *testing.T, store Store) string {
	t.Helper()
	listed, err := store.List(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for _, info := range listed {
		names = append(names, info.Name)
	}
	return strings.Join(names, " ")
}

const errorBody, proxyPage = "<Error><Code>InternalError</Code></Error>", "<html><body>Please log in</body></html>"

func TestAReplyThatOnlyClaimsSuccessIsAskedForAgain(t *testing.T) {
	object := []string{"ETag", `"1"`, "Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT"}
	for _, body := range []string{errorBody, proxyPage, "OK", "<ListBucketResult/>"} {
		bad := reply(http.StatusOK, body)
		if store, _ := scripted(t, bad, page("", "place/a")); listedNames(t, store) != "a" {
			t.Errorf("%q passes for a list", body)
		}
		store, asked := scripted(t, bad, reply(http.StatusOK, "", object...))
		if err := Write(t.Context(), store, "a", []byte("x")); err != nil || asked.Load() != 2 {
			t.Errorf("%q passes for a saved object: %v", body, err)
		}
		store, asked = scripted(t, bad, reply(http.StatusNoContent, ""))
		if err := store.Delete(t.Context(), "a"); err != nil || asked.Load() != 2 {
			t.Errorf("%q passes for a deletion: %v", body, err)
		}
	}
	store, asked := scripted(t, reply(http.StatusOK, errorBody, object...), reply(http.StatusOK, "", object...))
	if err := Write(t.Context(), store, "a", nil); err != nil || asked.Load() != 2 {
		t.Errorf("an error with an ETag passes for a saved object: %v", err)
	}
	for _, body := range []string{"", proxyPage} {
		store, _ := scripted(t, reply(http.StatusNotFound, body), reply(http.StatusOK, "x", object...))
		if got, err := Read(t.Context(), store, "a"); string(got) != "x" {
			t.Errorf("%q passes for a missing object: %v", body, err)
		}
	}
	store, _ = scripted(t, reply(http.StatusNotFound, "<Error><Code>NoSuchKey</Code></Error>"))
	if _, err := Read(t.Context(), store, "a"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing object gives %v", err)
	}
}

func TestAListIsWholeAndInOrderHoweverItsPagesCome(t *testing.T) {
	second := func(w http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); query.Get("continuation-token") != "next" || query.Has("start-after") {
			t.Errorf("the list goes on with %v", query)
		}
		page("", "place/b", "place/d", "place/a")(w, request)
	}
	first, otherPrefix := page("next", "place/d", "place/c"), "<ListBucketResult><Prefix>other/</Prefix><IsTruncated>false</IsTruncated></ListBucketResult>"
	store, _ := scripted(t, first, reply(http.StatusServiceUnavailable, ""), first, page("", "other/e"), reply(http.StatusOK, otherPrefix), second)
	if got := listedNames(t, store); got != "a b c d" {
		t.Errorf("the list has %q", got)
	}
}
