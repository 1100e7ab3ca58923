package objects

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// checkedTransport fails a request whose reply claims a success or an absence, but not as S3 documents that. The library would
// take an error under the status 200, or a proxy's page, for an empty list, a saved object or a missing one.
type checkedTransport struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := checkReply(request, reply); err != nil {
		return nil, errors.Join(fmt.Errorf("the reply, with the status %d, is not one of S3: %w", reply.StatusCode, err), reply.Body.Close())
	}
	return reply, nil
}

// document has the parts of a reply's XML that tell what it is. It is zero for any other body.
type document struct {
	XMLName     xml.Name
	Code        string
	IsTruncated *bool
}

func checkReply(request *http.Request, reply *http.Response) error {
	query, isAbsence := request.URL.Query(), reply.StatusCode == http.StatusNotFound
	switch {
	case reply.StatusCode >= http.StatusMultipleChoices && !isAbsence:
		return nil
	case request.Method == http.MethodGet && len(query) == 0 && !isAbsence:
		return checkRange(request, reply)
	}
	// A page has a thousand keys of up to 1,024 bytes, each of which may take three.
	const mostBytes = 16 << 20
	body, err := io.ReadAll(io.LimitReader(reply.Body, mostBytes))
	if err = errors.Join(err, reply.Body.Close()); err != nil {
		return err
	}
	reply.Body = io.NopCloser(bytes.NewReader(body))
	var found document
	if xml.Unmarshal(body, &found) != nil {
		found = document{}
	}
	isSound := found.XMLName.Local != "Error"
	switch {
	case isAbsence:
		isSound = found.XMLName.Local == "Error" && found.Code != ""
	case query.Has("list-type"):
		isSound = found.XMLName.Local == "ListBucketResult" && found.IsTruncated != nil
	case request.Method == http.MethodPut:
		isSound = isSound && reply.Header.Get("ETag") != ""
	case request.Method == http.MethodDelete:
		isSound = len(bytes.TrimSpace(body)) == 0
	}
	if !isSound {
		return fmt.Errorf("it says %.200q", body)
	}
	return nil
}

// checkRange fails if a reply starts at another byte than was asked for.
func checkRange(request *http.Request, reply *http.Response) error {
	first, _, isRange := strings.Cut(strings.TrimPrefix(request.Header.Get("Range"), "bytes="), "-")
	if !isRange {
		first = "0"
	}
	if given := reply.Header.Get("Content-Range"); given != "" && !strings.HasPrefix(given, "bytes "+first+"-") {
		return fmt.Errorf("it has %s, and not those from %s on", given, first)
	}
	return nil
}
