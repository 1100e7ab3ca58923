package difftest

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
)

const (
	recordedSeed = 1
	answersFile  = "testdata/answers"
)

var (
	live   = flag.Bool("postgres", os.Getenv("CI") != "", "compare with a PostgreSQL server, and ask every query in every layout")
	record = flag.Bool("record", false, "record PostgreSQL's answers; implies -postgres")
	seed   = flag.Uint64("seed", recordedSeed, "the seed of the data and the random queries; any other than the default needs -postgres")
	count  = flag.Int("queries", 12_000, "the number of random queries of numbers; a quarter as many again have texts, ties and sums that round, and a twentieth copy a subquery")
	dense  = flag.Int("readings", 0, "give each sensor about this many readings, up to 4320; needs -postgres")
	shown  = flag.Int("failures", 10, "the number of wrong answers to show for each layout")
)

// exploring reports whether the flags ask for other data than the recorded answers are about.
func exploring() bool { return *seed != recordedSeed || *dense > 0 }

// oracle knows the right answers to a list of queries.
type oracle struct {
	digests []string
	// answers is nil unless PostgreSQL was asked just now.
	answers []answer
}

func loadedPostgres(t testing.TB, data *fleet) (url string) {
	url = startPostgres(t)
	data.load(t, url, "testdata/postgres.sql")
	must(t, connect(t, url).Exec(t.Context(), "VACUUM ANALYZE").Close())
	return url
}

func askPostgres(t *testing.T, data *fleet, queries []query) oracle {
	url := loadedPostgres(t, data)
	if exploring() {
		// Some random queries are quadratic in PostgreSQL. Those are left out.
		url += "&statement_timeout=2s"
	}
	references := slices.Clone(queries)
	for i, q := range queries {
		references[i].text = cmp.Or(q.reference, q.text)
	}
	o := oracle{answers: askAll(t, url, references)}
	var recording strings.Builder
	refused := 0
	for i, a := range o.answers {
		o.digests = append(o.digests, a.digest())
		fmt.Fprintln(&recording, queries[i].key(), a.digest())
		if a.message != "" && queries[i].anyScale && !a.timedOut() {
			refused++
			t.Logf("%s: %s\n%s", queries[i].origin, a.message, queries[i].text)
		}
	}
	if refused > *count/100 {
		t.Fatalf("PostgreSQL refused %d random queries, which therefore test little", refused)
	}
	if *record && !exploring() {
		must(t, os.WriteFile(answersFile, []byte(recording.String()), 0o600))
	}
	return o
}

func readAnswers(t *testing.T, queries []query) (o oracle) {
	recording, err := os.ReadFile(answersFile)
	must(t, err)
	recorded := map[string]string{}
	for line := range strings.Lines(string(recording)) {
		key, digest, _ := strings.Cut(strings.TrimSpace(line), " ")
		recorded[key] = digest
	}
	for _, q := range queries {
		if recorded[q.key()] == "" {
			t.Fatalf("%s has no recorded answer; run this test with -record", q.origin)
		}
		o.digests = append(o.digests, recorded[q.key()])
	}
	return o
}

// check asks Shoal the queries at the given positions.
func (o oracle) check(t *testing.T, url string, queries []query, positions []int, throughViews bool) {
	asked := make([]query, len(positions))
	for i, position := range positions {
		asked[i] = queries[position]
		asked[i].throughView = throughViews
	}
	var failures []string
	for i, got := range askAll(t, url, asked) {
		if got.digest() == o.digests[positions[i]] {
			continue
		}
		why := fmt.Sprintf("got %d lines %s; run this test with -postgres to see the difference", len(got.lines), got.message)
		if o.answers != nil {
			why = difference(got, o.answers[positions[i]])
		}
		failures = append(failures, fmt.Sprintf("%s\n%s\n%s\n", asked[i].origin, asked[i].text, why))
	}
	if len(failures) > 0 {
		slices.SortStableFunc(failures, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
		t.Errorf("%d of %d answers differ. The shortest:\n%s", len(failures), len(asked), strings.Join(failures[:min(len(failures), *shown)], "\n"))
	}
}

func TestAnswersMatchPostgres(t *testing.T) {
	// The written queries are free of ties only on the recorded data.
	var written []query
	if !exploring() {
		written = writtenQueries(t)
	}
	n := *count
	if !*record {
		n = tier.Seeds(n)
	}
	queries := slices.Concat(written, randomQueries(*seed, n), wideQueries(*seed, n/4), queriesWithCopies(*seed, n/20))
	data := newFleet(*seed, deviceNames, *dense)
	data.addWideData(*seed)
	var right oracle
	if *live || *record {
		right = askPostgres(t, data, queries)
	} else {
		right = readAnswers(t, queries)
	}

	const nodes = 3
	cluster := nodetest.Start(t, nodes)
	data.load(t, cluster.SQLURL(0))
	layouts := []struct {
		name    string
		arrange func()
	}{
		{"one range", func() {}},
		{"a cut after every device", func() {
			conn := cluster.Connect(0)
			for _, d := range data.devices[1:] {
				_, err := conn.Exec(t.Context(), "SELECT shoal.split($1, $2, $3)", d.plant, d.line, d.name)
				must(t, err)
			}
		}},
		{"deleted and backfilled", func() { correctAndRestore(t, cluster.SQLURL(0)) }},
		{"read back from disk", func() {
			for slot := range nodes {
				cluster.Stop(slot)
			}
			for slot := range nodes {
				cluster.Restart(slot)
			}
			cluster.AwaitReplication()
		}},
	}
	must(t, connect(t, cluster.SQLURL(0)).Exec(t.Context(), "ALTER SYSTEM SET shoal.balancing = off").Close())
	for number, layout := range layouts {
		layout.arrange()
		// To keep a plain run short, it shares the random queries out among the layouts, and makes views of a third.
		var positions, viewed []int
		for i := range queries {
			if right.answers != nil && right.answers[i].timedOut() {
				continue
			}
			if i < len(written) || right.answers != nil || i%len(layouts) == number {
				positions = append(positions, i)
			}
			if i >= len(written) && (i+1)%len(layouts) == number && (right.answers != nil || i%3 == 0) {
				viewed = append(viewed, i)
			}
		}
		t.Run(layout.name, func(t *testing.T) { right.check(t, cluster.SQLURL(number%nodes), queries, positions, false) })
		t.Run(layout.name+", through views", func(t *testing.T) { right.check(t, cluster.SQLURL(number%nodes), queries, viewed, true) })
	}
}
