package httpapi_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/values/catalog"
)

// postTo posts a reading of a sensor that no other path has.
func postTo(t *testing.T, cluster *nodetest.Cluster, slot int, path string) reply {
	t.Helper()
	return send(t, "POST", cluster.HTTPURL(slot)+path, fmt.Sprintf("%s s%x=1 1", tags, path), "Authorization", "Token "+cluster.Keys.Admin.Token)
}

func expectPosts(t *testing.T, cluster *nodetest.Cluster, want int, paths ...string) {
	t.Helper()
	for _, path := range paths {
		got := postTo(t, cluster, 0, path)
		saved := queryText(t, cluster.Connect(0), fmt.Sprintf("SELECT count(*) FROM readings WHERE sensor = 's%x'", path)) == "1"
		if got.status != want || saved != (want == 204) || !saved && !strings.Contains(got.body, "shoal.buckets") {
			t.Errorf("%s got %d %s, and saved is %t; want %d", path, got.status, got.body, saved, want)
		}
	}
}

func TestPostsToASecondBucketWaitForAnAdmin(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	expectPosts(t, cluster, 204, "/api/v2/write", "/api/v2/write?bucket=live", "/write?db=live&rp=autogen", "/api/v2/write?bucket=live/autogen", "/write?db=")
	others := []string{"/api/v2/write?bucket=test", "/write?db=test", "/write?db=Live", "/api/v2/write?bucket=a,%22b%22"}
	expectPosts(t, cluster, 503, append(others, "/api/v2/write?bucket=*", "/write?db="+strings.Repeat("n", 300))...)
	cluster.Await(0, "6", "SELECT count(*) FROM shoal.refused_lines WHERE reason LIKE '%shoal.buckets%'")
	expect(t, admin, [][2]string{
		{"SHOW shoal.buckets", "live"},
		{"SELECT statement FROM shoal.audit_log WHERE action = 'setting'", `a post added "live" to shoal.buckets`},
		{`ALTER SYSTEM SET shoal.buckets = 'test, Live, "a,""b"""'`, ""},
	}...)
	expectPosts(t, cluster, 204, others...)
	expectPosts(t, cluster, 503, "/write?db=live")
	queryText(t, admin, "ALTER SYSTEM SET shoal.buckets = '*'")
	expectPosts(t, cluster, 204, "/write?db=live")
}

func TestARetentionPolicyIsPartOfABucketsName(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	expectPosts(t, cluster, 204, "/write?db=live&rp=default", "/write?db=live", "/write?db=live&rp=", "/write?db=live&rp=autogen", "/api/v2/write?bucket=live/default")
	others := []string{"/write?db=live&rp=test", "/api/v2/write?bucket=live/test"}
	expectPosts(t, cluster, 503, others...)
	queryText(t, cluster.Connect(0), "ALTER SYSTEM SET shoal.buckets = 'live, live/test'")
	expectPosts(t, cluster, 204, others...)
}

func TestOfFirstNamesOnSeveralNodesOnlyOneIsTaken(t *testing.T) {
	const nodes, posts = 3, 12
	cluster := nodetest.Start(t, nodes)
	cluster.AwaitReplication()
	statuses := make([]int, posts)
	var all sync.WaitGroup
	for i := range posts {
		all.Go(func() { statuses[i] = postTo(t, cluster, i%nodes, fmt.Sprint("/write?db=", i)).status })
	}
	all.Wait()
	// A loaded machine may have refused all for the time being.
	cluster.Eventually(func(context.Context) error {
		for i := range posts {
			if statuses[i] != 204 {
				statuses[i] = postTo(t, cluster, i%nodes, fmt.Sprint("/write?db=", i)).status
			}
		}
		if !slices.Contains(statuses, 204) {
			return fmt.Errorf("the posts got %v", statuses)
		}
		return nil
	})
	taken := slices.Index(statuses, 204)
	expect(t, cluster.Connect(0), [][2]string{{"SELECT current_setting('shoal.buckets'), count(*) FROM readings", fmt.Sprint(taken, " 1")}}...)
	if slices.ContainsFunc(slices.Delete(slices.Clone(statuses), taken, taken+1), func(status int) bool { return status != 503 }) {
		t.Errorf("the posts got %v", statuses)
	}
}

func TestAnUpgradedClusterKeepsTakingTheNamesInUse(t *testing.T) {
	cluster := nodetest.Start(t, 1, nodetest.AtVersion6)
	admin := cluster.Connect(0)
	expectPosts(t, cluster, 204, "/write?db=north", "/write?db=south")
	expect(t, admin, [][2]string{{"ALTER SYSTEM SET shoal.buckets = 'north'", "55000"}, {"SHOW shoal.buckets", ""}}...)
	cluster.Finalize(0)
	expectPosts(t, cluster, 204, "/api/v2/write?bucket=south", "/api/v2/write?bucket=north")
	err := cluster.Node(0).Meta().ChangeCatalog(t.Context(), func(c *catalog.Catalog) error {
		c.Settings.BucketsOpenUntil -= (7 * 24 * time.Hour).Microseconds()
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	expect(t, admin, [][2]string{{"SHOW shoal.buckets", "south,north"}}...)
	expectPosts(t, cluster, 204, "/write?db=north&rp=", "/write?db=south&rp=")
	expectPosts(t, cluster, 503, "/write?db=test")
}
