package httpapi

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"shoal/internal/contract/backend"
	"shoal/internal/tests/tier"
	"shoal/internal/values/catalog"
)

// noting lists the sensors of the readings that it is given.
type noting struct {
	backend.Writer
	backend.ReadingStream
	sensors []string
}

func (n *noting) WriteReadings(ctx context.Context, readings []backend.Reading, _ backend.WriteOptions) ([]backend.Rejection, error) {
	return n.Write(ctx, readings)
}

func (n *noting) StreamReadings(backend.WriteOptions) backend.ReadingStream { return n }

func (n *noting) Finish(context.Context) error { return nil }

func (n *noting) Write(_ context.Context, readings []backend.Reading) ([]backend.Rejection, error) {
	for _, r := range readings {
		n.sensors = append(n.sensors, r.Sensor)
	}
	return nil, nil
}

func TestALongPostThatItsSenderKeepsSavesNoLineWithoutATimestamp(t *testing.T) {
	tier.Long(t)
	const device = "readings,plant=p,line=l,device=d "
	const untimed, timed = device + "untimed=1\n", device + "timed=1 1\n"
	const forbidden, missing = "readings,plant=q,line=l,device=d s=1 1\n", "power,plant=p,line=l,device=d s=1"
	filling := strings.Repeat(strings.Repeat("#", 1<<20)+"\n", MaxBodyBytes>>20)
	for name, c := range map[string]struct {
		first, last        string
		isCutOff, isNoRoom bool
		status             int
		saved              string
	}{
		"nothing wrong":           {first: untimed, last: timed, status: 204, saved: "untimed timed"},
		"a later forbidden plant": {first: untimed, last: forbidden, status: 403},
		"an earlier one":          {first: timed + forbidden, last: untimed, status: 403, saved: "timed"},
		"both in the last part":   {first: timed, last: untimed + forbidden, status: 403, saved: "timed"},
		"an earlier wrong table":  {first: timed + missing + " 1\n", last: untimed, status: 503, saved: "timed"},
		"a broken connection":     {first: untimed, last: timed, isCutOff: true, status: 503},
		"a full disk":             {first: untimed, last: timed, isNoRoom: true, status: 503},
		"no need of the disk":     {first: timed, last: untimed, isNoRoom: true, status: 204, saved: "timed untimed"},
	} {
		a, from := newBareAPI(t)
		writer, got := new(noting), httptest.NewRecorder()
		a.Saver.Writer, a.Spools.Full, from.Plants = writer, func() bool { return c.isNoRoom }, catalog.Plants{"p"}
		body := io.MultiReader(strings.NewReader(c.first), strings.NewReader(filling), strings.NewReader(c.last))
		if c.isCutOff {
			body = io.MultiReader(body, iotest.ErrReader(io.ErrUnexpectedEOF))
		}
		a.serveWrite(got, httptest.NewRequest("POST", "/write", body), from)
		if saved := strings.Join(writer.sensors, " "); got.Code != c.status || saved != c.saved {
			t.Errorf("with %s, %q is saved, and the post got %d %s", name, saved, got.Code, got.Body)
		}
	}
}

func TestALongGzipStreamThatIsBrokenAtItsEndSavesNothing(t *testing.T) {
	tier.Long(t)
	const line = "readings,plant=p,line=l,device=d s=1 1\n"
	var body bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&body, gzip.BestSpeed)
	_, _ = io.WriteString(packer, line+strings.Repeat(strings.Repeat("#", 1<<20)+"\n", MaxBodyBytes>>20+1)+line)
	packer.Close()
	broken := bytes.Clone(body.Bytes())
	broken[len(broken)-5]++ // This is in its checksum.
	for status, each := range map[int]struct {
		body  []byte
		saved int
	}{204: {body.Bytes(), 2}, 400: {broken, 0}} {
		a, from := newBareAPI(t)
		writer, got, request := new(noting), httptest.NewRecorder(), httptest.NewRequest("POST", "/write", bytes.NewReader(each.body))
		a.Saver.Writer = writer
		request.Header.Set("Content-Encoding", "gzip")
		if a.serveWrite(got, request, from); got.Code != status || len(writer.sensors) != each.saved {
			t.Errorf("%d readings are saved, and the post got %d %s", len(writer.sensors), got.Code, got.Body)
		}
	}
}
