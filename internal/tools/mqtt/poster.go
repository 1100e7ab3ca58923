package mqtt

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"shoal/internal/server/ingest"
	"shoal/internal/server/lineproto"
)

// silenceTimeout is how long a node may keep a post before the next node is tried. The first may still save it, which is harmless.
const silenceTimeout = 5 * time.Second

// Cluster is the HTTP addresses of some nodes, and how to be let in.
type Cluster struct {
	// URLs may have a user and a password in place of Token.
	URLs  []string
	Token string
	TLS   *tls.Config
}

// poster saves batches, through one node until that fails.
type poster struct {
	Cluster
	client *http.Client
	table  string
	log    *slog.Logger
	node   int

	// counts were as in reported at reportedAt. problem is the first since then.
	counts, reported Counts
	reportedAt       time.Time
	problem          string
}

func newPoster(config *Config) *poster {
	transport := &http.Transport{TLSClientConfig: config.Cluster.TLS, DialContext: (&net.Dialer{Timeout: 2 * time.Second}).DialContext}
	return &poster{Cluster: config.Cluster, client: &http.Client{Transport: transport}, table: config.Table, log: config.Log, reportedAt: time.Now()}
}

// reply is a node's answer to a post. Its Lines are nil unless it accounts for the whole post.
type reply struct {
	status  int
	Message string `json:"message"`
	ingest.Outcome
}

func (r *reply) isDone() bool { return r.status == http.StatusNoContent || r.Lines != nil }

func isUnverified(err error) bool { return errors.As(err, new(*tls.CertificateVerificationError)) }

// check fails if the cluster does not take the credentials. It waits for a node that can tell.
func (p *poster) check(ctx context.Context) error {
	_, err := p.post(ctx, "/api/v2/write", nil, true)
	return err
}

func (p *poster) save(ctx context.Context, b *batch) error {
	if len(b.lines) > 0 {
		r, err := p.post(ctx, "/write", b.lines, false)
		if err != nil {
			return err
		}
		for _, bad := range r.Lines {
			// To acknowledge these would lose every message.
			if strings.HasPrefix(bad.Reason, fmt.Sprintf("no table is named %q", p.table)) {
				return fmt.Errorf("the cluster has no table named %q", p.table)
			}
			if why, ofTable := strings.CutPrefix(bad.Reason, fmt.Sprintf("table %q ", p.table)); ofTable && (strings.HasPrefix(why, "does not hold readings") || strings.HasSuffix(why, "takes no readings")) {
				return fmt.Errorf("the table %q takes no readings; create one with (LIKE readings INCLUDING ALL)", p.table)
			}
			if strings.HasSuffix(bad.Reason, fmt.Sprintf("table %q holds text", p.table)) {
				return fmt.Errorf("the table %q takes no numbers; give --table one of numbers, whose companion gets the strings", p.table)
			}
			// A stray string must not stop a table's numbers.
			if p.counts.Saved+int64(r.Saved) == 0 && strings.HasSuffix(bad.Reason, fmt.Sprintf("table %q has no companion for text", p.table)) {
				return fmt.Errorf("the table %q takes no strings; give --table one that has a companion for text", p.table)
			}
			p.note(bad.Reason)
		}
		p.counts.Saved, p.counts.Rejected, p.counts.Refused = p.counts.Saved+int64(r.Saved), p.counts.Rejected+int64(r.Rejected), p.counts.Refused+int64(r.Malformed+r.Refused)
	}
	if len(b.refused) > 0 {
		p.note(b.refused[0].Reason)
		body, _ := json.Marshal(ingest.Refusals{Count: int(b.counts.Refused), First: b.refused})
		if _, err := p.post(ctx, "/refused", body, false); err != nil {
			return err
		}
	}
	p.counts.Messages, p.counts.Missed, p.counts.Refused = p.counts.Messages+b.counts.Messages, p.counts.Missed+b.counts.Missed, p.counts.Refused+b.counts.Refused
	return nil
}

// post tries the nodes in turn until one has dealt with a request. Wrong credentials end that only atStart, since what is held would be lost.
func (p *poster) post(ctx context.Context, path string, body []byte, atStart bool) (*reply, error) {
	for tries, lastLogged := 1, (time.Time{}); ; tries++ {
		// A backlog may queue at a node for longer than that, so each round is more patient.
		r, err := p.try(ctx, path, body, silenceTimeout*time.Duration(min(1+(tries-1)/len(p.URLs), 12)))
		switch {
		case err == nil && r.isDone():
			return r, nil
		case err == nil:
			if err = fmt.Errorf("the cluster answers %d: %s", r.status, r.Message); atStart && r.status < http.StatusInternalServerError {
				return nil, err
			}
		case atStart && isUnverified(err):
			return nil, fmt.Errorf("%w; give --ca", err)
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("stopped before all was saved: %w", err)
		}
		if p.node++; time.Since(lastLogged) > reportEvery {
			p.log.Warn("trying the next node", "error", err)
			lastLogged = time.Now()
		}
		if tries%len(p.URLs) == 0 {
			pause(ctx)
		}
	}
}

func (p *poster) try(ctx context.Context, path string, body []byte, timeout time.Duration) (*reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(p.URLs[p.node%len(p.URLs)], "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if request.Header.Set("X-Shoal-Saved", "?"); p.Token != "" {
		request.Header.Set("Authorization", "Token "+p.Token)
	}
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	r := &reply{status: response.StatusCode}
	if json.Unmarshal(text, r) != nil {
		r.Message = strings.TrimSpace(lineproto.Storable(text, 200))
	}
	r.Saved, _ = strconv.Atoi(cmp.Or(response.Header.Get("X-Shoal-Saved"), strconv.Itoa(r.Saved)))
	r.Rejected, _ = strconv.Atoi(cmp.Or(response.Header.Get("X-Shoal-Rejected"), strconv.Itoa(r.Rejected)))
	return r, err
}

func (p *poster) note(problem string) { p.problem = cmp.Or(p.problem, problem) }

// report logs the counts now and then, and at once for the first problem.
func (p *poster) report() {
	isFirst := p.problem != "" && p.reported.Refused+p.reported.Rejected+p.reported.Missed == 0
	if p.counts == p.reported || time.Since(p.reportedAt) < reportEvery && !isFirst {
		return
	}
	log := p.log.With("messages", p.counts.Messages, "saved", p.counts.Saved, "rejected", p.counts.Rejected, "refused", p.counts.Refused, "missed", p.counts.Missed)
	if p.problem == "" {
		log.Info("counts")
	} else {
		log.Warn("not all was saved; see rejected_readings and shoal.refused_lines", "first", p.problem)
	}
	p.reported, p.reportedAt, p.problem = p.counts, time.Now(), ""
}
