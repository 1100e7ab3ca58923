package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"shoal/internal/server/ingest"
	"shoal/internal/sql/audit"
	"shoal/internal/sql/commit"
	"shoal/internal/sql/settings"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// bucketOf returns the name of a post's bucket, or of its database and retention policy, as InfluxDB 2 joins them.
func bucketOf(r *http.Request, query url.Values) string {
	name := cmp.Or(query.Get("bucket"), query.Get("db"))
	if isInflux1(r) {
		name = cmp.Or(query.Get("db"), name)
	}
	if policy := query.Get("rp"); policy != "" && name != "" && name == query.Get("db") {
		name += "/" + policy
	}
	return catalog.BucketName(name)
}

var errBucketListed, errBucketRefused = errors.New("the bucket is listed"), errors.New("the bucket is refused")

// admitBucket is for a post whose catalog does not list its name. It adds that, or refuses the post with 503,
// which is the one status at which all clients of InfluxDB keep their lines.
func (a *api) admitBucket(ctx context.Context, p *post, name string) *statusError {
	err := errBucketRefused
	if p.from.Snapshot.Catalog.LearnsBucket(name, p.from.Snapshot.Now) {
		err = a.learnBucket(p.Timed(ctx), p, name)
	}
	switch {
	case err == nil, errors.Is(err, errBucketListed):
		return nil
	case errors.Is(err, errBucketRefused):
		err = sqlstate.Errorf(sqlstate.Unavailable, "the cluster takes no posts to the bucket or database %.255q, since all its names share one set of sensors; "+
			"send them to another cluster, or have an admin add the name to %s", name, settings.Buckets)
		a.Saver.RecordRefusals(ctx, p.from.Name, p.Client, []ingest.Refusal{{Reason: err.Error()}})
		return unavailable(err)
	}
	return unavailable(p.from.Plants.Redact(err))
}

// learnBucket decides in the very catalog that it changes, so of two first names on two nodes only one is taken.
func (a *api) learnBucket(ctx context.Context, p *post, name string) error {
	ctx, _ = a.Audit.Attach(ctx, audit.Entry{Action: audit.Setting, Name: p.from.Name, Client: p.Client, Text: fmt.Sprintf("a post added %q to %s", name, settings.Buckets)})
	return a.Schema.ChangeCatalog(ctx, func(c *catalog.Catalog) error {
		if c.TakesBucket(name) {
			return errBucketListed
		} else if !c.LearnsBucket(name, p.from.Snapshot.Now) {
			return errBucketRefused
		}
		draft := catalog.Draft{Base: c.Clone(), Edited: c}
		c.Settings.Buckets = append(slices.Clip(c.Settings.Buckets), name)
		return commit.CheckUnclaimed(c, 0, draft)
	})
}
