package sql_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/sqlstate"
)

var (
	postgres = flag.String("postgres", "", "run testdata/postgres against this scratch database, whose schema public is dropped")
	rewrite  = flag.Bool("rewrite", false, "write what happens into the scripts")
)

// A script is a list of steps, each followed by its expected output. A step starts with
// "> ", or "name> " for another session, and goes on in indented lines. Lines that start
// with "< " are its COPY input. The output in testdata/postgres is PostgreSQL's own.
type step struct {
	session, text, input string
	// source is the step as written, with the comments before it.
	source, want []string
}

var prompt = regexp.MustCompile(`^(\w*)> (.*)`)

func readScript(t testing.TB, path string) (steps []*step) {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	var comments []string
	for line := range strings.SplitSeq(strings.TrimSpace(string(content)), "\n") {
		if line == "" || line[0] == '#' {
			comments = append(comments, line)
			continue
		}
		if match := prompt.FindStringSubmatch(line); match != nil {
			steps, comments = append(steps, &step{session: match[1], text: match[2], source: append(comments, line)}), nil
			continue
		}
		switch s := steps[len(steps)-1]; {
		case strings.HasPrefix(line, "  "):
			s.text, s.source = s.text+"\n"+line, append(s.source, line)
		case strings.HasPrefix(line, "< "):
			s.input, s.source = s.input+line[2:]+"\n", append(s.source, line)
		default:
			s.want = append(s.want, line)
		}
	}
	return steps
}

// outcome writes a step's output: its last result, its tags and its error.
func outcome(rows string, tags []string, failure *sqlstate.Error) []string {
	lines := strings.FieldsFunc(rows, func(r rune) bool { return r == '\n' })
	lines = append(lines, slices.DeleteFunc(tags, func(tag string) bool { return strings.HasPrefix(tag, "SELECT") || tag == "" })...)
	if failure != nil {
		lines = append(lines, strings.TrimSuffix(fmt.Sprint("ERROR ", failure.Code, " at ", failure.Position), " at 0"))
	}
	return lines
}

func onShoal(t *testing.T) func(*step) []string {
	cluster, sessions := sqltest.New(t), map[string]*sqltest.Session{}
	return func(s *step) []string {
		if sessions[s.session] == nil {
			user := sqltest.Admin
			if cluster.Catalog().Users[s.session] != nil {
				user = s.session
			}
			sessions[s.session] = cluster.SessionOf(t, user)
		}
		result, err := sessions[s.session].Copy(s.text, s.input)
		var failure *sqlstate.Error
		if err != nil {
			failure = sqlstate.From(err)
			t.Logf("%s: %s %s", s.text, failure.Message, failure.Detail)
		}
		return outcome(result.String()+result.Copied.String(), result.Tags, failure)
	}
}

func onPostgres(t *testing.T) func(*step) []string {
	connections := map[string]*pgconn.PgConn{}
	run := func(s *step) []string {
		if connections[s.session] == nil {
			connection, err := pgconn.Connect(t.Context(), *postgres)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { connection.Conn().Close() })
			connections[s.session] = connection
		}
		rows, tags, err := askPostgres(t, connections[s.session], s)
		if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
			return outcome(rows, tags, &sqlstate.Error{Code: failure.Code, Position: int(failure.Position)})
		} else if err != nil {
			t.Fatal(err)
		}
		return outcome(rows, tags, nil)
	}
	run(&step{text: "DROP SCHEMA public CASCADE; CREATE SCHEMA public"})
	return run
}

func askPostgres(t *testing.T, connection *pgconn.PgConn, s *step) (rows string, tags []string, err error) {
	var out strings.Builder
	var tag pgconn.CommandTag
	switch {
	case strings.Contains(s.text, "FROM STDIN"):
		tag, err = connection.CopyFrom(t.Context(), strings.NewReader(s.input), s.text)
	case strings.Contains(s.text, "TO STDOUT"):
		tag, err = connection.CopyTo(t.Context(), &out, s.text)
	default:
		var results []*pgconn.Result
		results, err = connection.Exec(t.Context(), s.text).ReadAll()
		for _, result := range results {
			tags = append(tags, result.CommandTag.String())
			if len(result.FieldDescriptions) > 0 {
				out.Reset()
			}
			for _, row := range result.Rows {
				cells := slices.Repeat([]string{"NULL"}, len(row))
				for i, cell := range row {
					if cell != nil {
						cells[i] = string(cell)
					}
				}
				fmt.Fprintln(&out, strings.Join(cells, "|"))
			}
		}
	}
	return out.String(), append(tags, tag.String()), err
}

func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scripts", err)
	}
	for _, path := range paths {
		t.Run(strings.TrimPrefix(path, "testdata/"), func(t *testing.T) {
			recorded, start := strings.Contains(path, "postgres"), onShoal
			if recorded && *postgres != "" {
				start = onPostgres
			}
			rewrites := *rewrite && recorded == (*postgres != "")
			run := start(t)
			var lines []string
			for _, s := range readScript(t, path) {
				got := run(s)
				lines = slices.Concat(lines, s.source, got)
				if !rewrites && !slices.Equal(got, s.want) {
					t.Errorf("MISMATCH %s\n got %q\nwant %q", s.text, got, s.want)
				}
			}
			if rewrites {
				if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o644); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

// FuzzStatement checks that no text makes the engine fail in a way that is its own fault.
func FuzzStatement(f *testing.F) {
	const setUp = `CREATE TABLE a (k int PRIMARY KEY, x int, s text); CREATE TABLE b (k bigint PRIMARY KEY, y float8);
		CREATE TABLE t (id int PRIMARY KEY, note text, price numeric(4,1) DEFAULT 9); CREATE TABLE models (model text PRIMARY KEY, rank int);
		CREATE TABLE parts (plant text, line text, device text, id int, name varchar(5), stock numeric, PRIMARY KEY (plant, line, device, id));
		INSERT INTO a VALUES (1, 10, 'one'), (2, 20, NULL); INSERT INTO b VALUES (2, 0.5); INSERT INTO models VALUES ('m1', 1);
		INSERT INTO parts VALUES ('p', 'l', 'a', 1); INSERT INTO equipment VALUES ('p', 'l', 'a');
		INSERT INTO readings VALUES ('p', 'l', 'a', 's', '2020-01-01Z', 1)`
	paths, _ := filepath.Glob("testdata/*/*.txt")
	for _, path := range paths {
		for _, s := range readScript(f, path) {
			f.Add(s.text, s.input)
		}
	}
	cluster := sqltest.New(f)
	cluster.Session(f).Must(setUp)
	// Nothing is saved, so every input meets the same data.
	cluster.BeforeWrite = func() error { return sqlstate.Errorf(sqlstate.Unavailable, "read-only") }
	f.Fuzz(func(t *testing.T, text, input string) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		err := cluster.Session(t).Session.Run(ctx, "BEGIN; "+text, &sqltest.Sink{Input: strings.NewReader(input)})
		if sqlstate.Is(err, sqlstate.Internal) {
			t.Fatalf("%+v", *sqlstate.From(err))
		}
	})
}
