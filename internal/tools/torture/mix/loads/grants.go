package loads

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"shoal/internal/tools/torture/mix/history"
	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/record"
)

// newGrants changes who may read a small table, and which bucket takes posts, through one node. It tries each at once through another.
func newGrants(r *traffic.Run) *traffic.Work {
	b := &bucketNames{Run: r}
	return &traffic.Work{
		Schema: []string{"CREATE TABLE IF NOT EXISTS @report (id bigint PRIMARY KEY)", "CREATE OR REPLACE VIEW @digest AS SELECT count(*) FROM @report",
			"CREATE TABLE IF NOT EXISTS @posted (LIKE readings INCLUDING ALL)"},
		Clients: []traffic.Client{
			{Copies: 1, Pause: 400 * time.Millisecond, Step: func(ctx context.Context, w *traffic.Writer) { tryGrants(ctx, r, w) }},
			{Copies: 1, Pause: 400 * time.Millisecond, Step: b.step}},
		Needs: []string{"grants story", "bucket taken", "bucket refused"},
	}
}

// tryGrants has a user of its own, so that no change with an unknown outcome affects the next story.
func tryGrants(ctx context.Context, r *traffic.Run, w *traffic.Writer) {
	const table, view, denied = "SELECT id FROM @report", "TABLE @digest", "42501"
	name, n := fmt.Sprintf("%s_g%d", r.Fleet, r.Now().Microseconds()), w.AnyNode()
	address, _ := url.Parse(n.SQLURL) // The runner has parsed it before.
	address.User = url.UserPassword(name, "secret")
	s := &traffic.Slot{Simple: w.Rand.IntN(2) == 0}
	defer func() {
		if s.Conn != nil {
			_ = s.Conn.Close(ctx)
		}
	}()
	for _, step := range [][3]string{
		{"CREATE USER %s PASSWORD 'secret'", table, ""}, {"SELECT shoal.limit_to_plants('%s', '{p0}')", table, denied},
		{"GRANT SELECT ON @report TO %s", table, ""}, {"TRUNCATE @report /* %s */", view, ""}, {"REVOKE SELECT ON @report FROM %s", table, denied},
		{"GRANT SELECT ON @digest TO %s", view, ""}, {"GRANT SELECT ON @digest TO %s", table, denied}, {"REVOKE SELECT ON @digest FROM %s", view, denied},
		{"DROP USER %s", table, "28000"},
	} {
		if _, err := r.SQL(ctx, "access change", w.AnyNode(), step[0], name); err != nil {
			return
		}
		_, err := s.Exec(ctx, address.String(), r.Named(step[1]))
		if got := history.Code(err); got != "" && slices.Contains(slices.Concat(history.Refusals, history.Ordinary), got) {
			return
		} else if got != step[2] {
			r.Violate("grants", "node %d at %v: after %q, %q gave %v", n.ID, r.Now(), step[0], step[1], err)
			return
		}
	}
	r.Count("grants story")
}

// bucketNames lists one new name after another.
type bucketNames struct {
	*traffic.Run
	turn int
	// listed is the last name that was acknowledged. isInDoubt says that a change with an unknown outcome may yet replace it.
	listed    string
	isInDoubt bool
}

func (b *bucketNames) step(ctx context.Context, w *traffic.Writer) {
	b.turn++
	former, name := b.listed, fmt.Sprint("bucket", b.turn)
	res, err := b.SQL(ctx, "access change", w.AnyNode(), "ALTER SYSTEM SET shoal.buckets = '%s'", name)
	if b.isInDoubt = b.isInDoubt || traffic.OutcomeOf(res, err) == record.Unknown; err != nil {
		return
	}
	b.listed = name
	if former != "" {
		if isTaken, isRefused := b.post(ctx, w.AnyNode(), former); isTaken {
			b.Violate("buckets", "at %v, a post to %s was taken after %s had replaced it", b.Now(), former, name)
		} else if isRefused {
			b.Count("bucket refused")
		}
	}
	if isTaken, isRefused := b.post(ctx, w.AnyNode(), name); isRefused && !b.isInDoubt {
		b.Violate("buckets", "at %v, a post to the listed %s was refused", b.Now(), name)
	} else if isTaken {
		b.Count("bucket taken")
	}
}

// post reports neither for an outage. Run.Send would take a refusal of the name for one.
func (b *bucketNames) post(ctx context.Context, n *traffic.Node, bucket string) (isTaken, isRefused bool) {
	ctx, cancel := context.WithTimeout(ctx, traffic.SQLTimeout)
	defer cancel()
	var body strings.Builder
	writeLine(b.Fleet, &body, "posted", 7, "v=1", b.Began)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.HTTPURL+"/api/v2/write?bucket="+bucket, strings.NewReader(body.String()))
	if err != nil {
		return false, false
	}
	request.Header.Set("Authorization", "Token "+b.Token)
	reply, err := b.HTTP.RoundTrip(request)
	if err != nil {
		return false, false
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(reply.Body, 4000)) // A cut reply counts as an outage.
	return reply.StatusCode == http.StatusNoContent, strings.Contains(string(text), "shoal.buckets")
}
