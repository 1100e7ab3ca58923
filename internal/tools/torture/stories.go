package torture

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

// story is the life of a table, a user or a token: requests that follow each other,
// on any nodes, so that each has one right answer. A refused request is sent again,
// and so must not have taken effect. An unknown outcome ends the story.
type story struct {
	*lap
	name string
	over bool
	// told lists the requests so far, for a complaint.
	told []string
}

// The answers that a request can be expected to get, besides its rows.
const (
	noRows       = "[]"
	noSuchTable  = "SQLSTATE " + pgerrcode.UndefinedTable
	notPermitted = "SQLSTATE " + pgerrcode.InsufficientPrivilege
	droppedUser  = "SQLSTATE " + pgerrcode.InvalidAuthorizationSpecification
	noSuchLogin  = "SQLSTATE " + pgerrcode.InvalidPassword
	badRequest   = "HTTP 400"
	unauthorized = "HTTP 401"
)

func (l *lap) tellStory(ctx context.Context, stories ...func(*story, context.Context)) {
	l.telling.RLock()
	defer l.telling.RUnlock()
	id := l.lastID.Add(1)
	s := &story{lap: l, name: l.table(fmt.Sprint("story", id))}
	stories[id%int64(len(stories))](s, ctx)
	if !s.over {
		l.Count("stories told")
	}
}

// expect sends a request until it is not refused, and wants one of some answers.
func (s *story) expect(ctx context.Context, what string, request func(*node) (client.Result, error), answers ...string) {
	for !s.over {
		n := s.anyNode()
		result, err := request(n)
		s.told = append(s.told, fmt.Sprintf("%.3fs %v: %s: %v", s.now().Seconds(), n, what, err))
		if err != nil && client.Temporary(err) {
			s.over = outcomeOf(err) == record.Unknown || !runner.Sleep(s.ending, 50*time.Millisecond) || ctx.Err() != nil
			continue
		}
		answer, kind := fmt.Sprint(result.Rows), "wrong answer"
		if err != nil {
			answer, kind = client.Class(err), client.Class(err)
		}
		if !slices.Contains(answers, answer) {
			s.violated(kind+": the last of these got %s instead of %v:\n  %s", answer, answers, strings.Join(s.told, "\n  "))
			s.over = true
		}
		return
	}
}

// run expects an answer to a statement, in which @ stands for the story's name.
func (s *story) run(ctx context.Context, sql, answer string) {
	sql = strings.ReplaceAll(sql, "@", s.name)
	s.expect(ctx, sql, func(n *node) (client.Result, error) { return n.query(ctx, sql, pgerrcode.UndefinedTable) }, answer)
}

func (s *story) post(ctx context.Context, clients *client.Cluster, line, answer string) {
	s.expect(ctx, line, func(n *node) (client.Result, error) { return client.Result{}, n.postWith(ctx, clients, line) }, answer)
}

// tidy removes what a story that ended early may have left.
func (s *story) tidy(ctx context.Context, sql string) {
	s.tidyBy(ctx, func() error {
		_, err := s.anyNode().query(ctx, strings.ReplaceAll(sql, "@", s.name))
		return err
	})
}

func (s *story) tidyBy(ctx context.Context, attempt func() error) {
	if s.over {
		_ = eventually(ctx, "tidy up", attempt)
	}
}

func (s *story) ofRows(ctx context.Context) {
	const create = "CREATE TABLE @ (plant text, line text, device text, PRIMARY KEY (plant, line, device))"
	insert := fmt.Sprintf("INSERT INTO @ VALUES (%s), (%s), (%s)", firstPlant.key(), secondPlant.key(), thirdPlant.key())
	defer s.tidy(ctx, "DROP TABLE IF EXISTS @ CASCADE")
	s.run(ctx, create, noRows)
	s.run(ctx, insert, noRows)
	s.run(ctx, "ALTER TABLE @ ADD COLUMN n bigint DEFAULT 7", noRows)
	s.run(ctx, "CREATE VIEW @_sum AS SELECT count(*), coalesce(sum(n), 0) FROM @", noRows)
	s.run(ctx, "SELECT * FROM @_sum", "[[3 21]]")
	s.run(ctx, "TRUNCATE @", noRows)
	s.run(ctx, "SELECT * FROM @_sum", "[[0 0]]")
	s.run(ctx, insert, noRows)
	s.run(ctx, "DELETE FROM @ WHERE plant <> 't2'", noRows)
	s.run(ctx, "SELECT * FROM @_sum", "[[1 7]]")
	s.run(ctx, "DROP TABLE @ CASCADE", noRows)
	s.run(ctx, "SELECT * FROM @_sum", noSuchTable)
	s.run(ctx, create, noRows)
	s.run(ctx, "SELECT * FROM @", noRows)
	s.run(ctx, insert+"; ALTER TABLE @ ADD n bigint DEFAULT 2, ADD spare text", noRows)
	s.run(ctx, "ALTER TABLE @ RENAME TO @_old; CREATE TABLE @ AS SELECT n + 1 AS n, spare FROM @_old; DROP TABLE @_old", noRows)
	s.run(ctx, "ALTER TABLE @ DROP spare; ALTER TABLE @ RENAME n TO m", noRows)
	s.run(ctx, "SELECT * FROM @ WHERE m = 3", "[[3] [3] [3]]")
	s.run(ctx, "DROP TABLE @", noRows)
}

// ofReadings also checks that a dropped table's readings make none of its successor's late.
func (s *story) ofReadings(ctx context.Context) {
	now := time.Now()
	line := func(secondsAgo time.Duration) string {
		return fmt.Sprintf("%s,plant=t2,line=l1,device=d1 s=%d %d", s.name, int(secondsAgo), now.Add(-secondsAgo*time.Second).UnixNano())
	}
	defer s.tidy(ctx, "DROP TABLE IF EXISTS @")
	s.run(ctx, "CREATE TABLE @ "+likeReadings, noRows)
	s.post(ctx, s.clients, line(1), noRows)
	s.run(ctx, "SELECT value FROM @", "[[1]]")
	s.run(ctx, "DROP TABLE @", noRows)
	s.expect(ctx, line(0), func(n *node) (client.Result, error) {
		return client.Result{}, n.postWith(ctx, s.clients, line(0))
	}, noSuchTable)
	s.run(ctx, "CREATE TABLE @ "+likeReadings, noRows)
	s.post(ctx, s.clients, line(2), noRows)
	s.run(ctx, "SELECT value FROM @", "[[2]]")
	s.run(ctx, "DROP TABLE @", noRows)
}

// ofQuality keeps each status beside its reading, by the codes that the table has at the time.
func (s *story) ofQuality(ctx context.Context) {
	now := time.Now()
	line := func(status string, secondsAgo time.Duration) string {
		return fmt.Sprintf("%s,plant=t2,line=l1,device=d1,quality=%s s=%d %d\n", s.name, status, int(secondsAgo), now.Add(-secondsAgo*time.Second).UnixNano())
	}
	defer s.tidy(ctx, "DROP TABLE IF EXISTS @")
	s.run(ctx, "CREATE TABLE @ "+likeReadings, noRows)
	s.post(ctx, s.clients, line("0", 4)+line("24", 3), noRows)
	s.run(ctx, "ALTER TABLE @ SET (quality_codes = 'da')", noRows)
	s.post(ctx, s.clients, line("0", 2)+line("192", 1), noRows)
	s.post(ctx, s.clients, line("216", 1), badRequest)
	s.run(ctx, "SELECT q.value, r.value IS NOT NULL FROM text_@ q LEFT JOIN @ r USING (plant, line, device, ts) ORDER BY ts", "[[0 t] [24 f] [0 f] [192 t]]")
	s.run(ctx, "SELECT value FROM rejected_@ ORDER BY ts", "[[3] [2]]")
	s.run(ctx, "DROP TABLE @", noRows)
}

// ofOverlap posts at once to a table with a reorder_window. Each reading that is acknowledged is saved, and each
// that is turned away is kept, whichever others it was merged with.
func (s *story) ofOverlap(ctx context.Context) {
	const posts = 8
	defer s.tidy(ctx, "DROP TABLE IF EXISTS @")
	s.run(ctx, "CREATE TABLE @ "+likeReadings+" WITH (reorder_window = '100ms')", noRows)
	if s.over {
		return
	}
	now := time.Now()
	var replies [posts]error
	var posting sync.WaitGroup
	for i := range posts {
		lines := ""
		for _, d := range []device{firstPlant, secondPlant, thirdPlant} {
			lines += fmt.Sprintf("%s,plant=%s,line=l1,device=d1 s=%d %d\n", s.name, d.plant(), i, now.Add(-time.Duration(i)*time.Second).UnixNano())
		}
		posting.Go(func() { replies[i] = s.anyNode().post(ctx, lines) })
	}
	posting.Wait()
	for i, err := range replies {
		counts := fmt.Sprintf("FROM (SELECT (SELECT count(*) FROM @ WHERE value = %[1]d), (SELECT count(*) FROM rejected_@ WHERE value = %[1]d)) c (saved, kept)", i)
		if err == nil {
			s.run(ctx, "SELECT saved "+counts, "[[3]]")
		} else if client.Class(err) == badRequest {
			s.run(ctx, "SELECT saved + kept, kept > 0 "+counts, "[[3 t]]")
		}
	}
	s.run(ctx, "DROP TABLE @", noRows)
}

// ofRetention hides readings by a shorter retention, brings them back, frees them and empties their tables.
func (s *story) ofRetention(ctx context.Context) {
	now := time.Now()
	lines := func(hoursAgo time.Duration) (text string) {
		for _, d := range []device{firstPlant, secondPlant, thirdPlant} {
			text += fmt.Sprintf("%s,plant=%s,line=l1,device=d1 s=1,state=\"on\" %d\n", s.name, d.plant(), now.Add(-hoursAgo*time.Hour).UnixNano())
		}
		return text
	}
	const counts = "SELECT (SELECT count(*) FROM @), (SELECT count(*) FROM text_@ WHERE value = 'on')"
	defer s.tidy(ctx, "DROP TABLE IF EXISTS @")
	s.run(ctx, "CREATE TABLE @ "+likeReadings+" WITH (retention = '10 hours')", noRows)
	s.post(ctx, s.clients, lines(5)+lines(3)+lines(1), noRows)
	s.run(ctx, counts, "[[9 9]]")
	s.run(ctx, "ALTER TABLE @ SET (retention = '2 hours')", noRows)
	s.run(ctx, counts, "[[3 3]]")
	s.run(ctx, "ALTER TABLE @ SET (retention = '4 hours')", noRows)
	s.run(ctx, counts, "[[6 6]]")
	s.run(ctx, "SELECT shoal.free_expired('@') IS NOT NULL", "[[t]]")
	s.run(ctx, "ALTER TABLE @ RESET (retention)", noRows)
	s.run(ctx, counts, "[[6 6]]")
	s.run(ctx, "TRUNCATE @, text_@", noRows)
	s.run(ctx, counts, "[[0 0]]")
	s.post(ctx, s.clients, lines(6), noRows)
	s.run(ctx, counts, "[[3 3]]")
	s.run(ctx, "DROP TABLE @", noRows)
}

// ofLateCommit replaces a table under a transaction that has written to it. Nothing of that may be saved.
func (s *story) ofLateCommit(ctx context.Context) {
	const columns = " (plant text, line text, device text, PRIMARY KEY (plant, line, device))"
	defer s.tidy(ctx, "DROP TABLE IF EXISTS @, @_kept")
	s.run(ctx, "CREATE TABLE @"+columns+"; CREATE TABLE @_kept"+columns, noRows)
	n := s.anyNode()
	conn, err := s.clients.Connect(ctx, n.index)
	s.over = s.over || err != nil
	if err != nil {
		return
	}
	defer conn.Close(ctx)
	if s.over {
		return
	}
	open := session{n, conn}
	_, err = open.run(ctx, fmt.Sprintf("BEGIN; INSERT INTO %[1]s VALUES (%[2]s); INSERT INTO %[1]s_kept VALUES (%[3]s)", s.name, firstPlant.key(), thirdPlant.key()))
	s.over = err != nil
	s.run(ctx, "DROP TABLE @; CREATE TABLE @"+columns, noRows)
	if s.over {
		return
	}
	if _, err := open.run(ctx, "COMMIT"); err == nil {
		s.violated("%v committed a write to a table that had been replaced:\n  %s", n, strings.Join(s.told, "\n  "))
	}
	s.run(ctx, "SELECT * FROM @ UNION ALL SELECT * FROM @_kept", noRows)
	s.run(ctx, "DROP TABLE @, @_kept", noRows)
}

// ofUser keeps the user's sessions open while its role changes.
func (s *story) ofUser(ctx context.Context) {
	password, target := rand.Text(), s.clients.Target
	target.Nodes = slices.Clone(target.Nodes)
	for i := range target.Nodes {
		address, err := url.Parse(target.Nodes[i].SQLURL)
		if err != nil {
			s.violated("cannot log in as another user: %v", err)
			return
		}
		address.User = url.UserPassword(s.name, password)
		target.Nodes[i].SQLURL = address.String()
	}
	s.withClients(target, func(user *client.Cluster) {
		sql := "UPDATE torture_marks SET slot = slot WHERE lap = 0 AND " + firstPlant.where()
		write := func(answers ...string) {
			// Several tries meet both open sessions and new ones.
			for range 3 {
				s.expect(ctx, "a write as the user", func(n *node) (result client.Result, err error) {
					return result, n.withSessionOf(ctx, user, func(open session) error {
						_, err := open.run(ctx, sql, pgerrcode.InsufficientPrivilege, pgerrcode.InvalidAuthorizationSpecification)
						return err
					})
				}, answers...)
			}
		}
		defer s.tidy(ctx, "DROP USER IF EXISTS @")
		s.run(ctx, "CREATE USER @ PASSWORD '"+password+"' IN ROLE write", noRows)
		write(noRows)
		s.run(ctx, "REVOKE write FROM @", noRows)
		write(notPermitted)
		s.run(ctx, "GRANT write TO @", noRows)
		write(noRows)
		s.run(ctx, "DROP USER @", noRows)
		write(droppedUser, noSuchLogin)
	})
}

// tokenDrops sends the drops of one token. One whose outcome is unknown may take effect at any later
// time, even between another's finding the token and dropping it. Only then may that other miss it.
type tokenDrops struct{ expected []string }

func (d *tokenDrops) send(ctx context.Context, query func(context.Context, string, ...string) (client.Result, error), sql string) error {
	_, err := query(ctx, sql, d.expected...)
	if client.Temporary(err) && outcomeOf(err) == record.Unknown {
		d.expected = []string{pgerrcode.UndefinedObject}
	}
	return err
}

func (s *story) ofToken(ctx context.Context) {
	target := s.clients.Target
	create, drop := fmt.Sprintf("SELECT shoal.create_token('%s', 'write')", s.name), fmt.Sprintf("SELECT shoal.drop_token('%s')", s.name)
	var drops tokenDrops
	defer s.tidyBy(ctx, func() error {
		return drops.send(ctx, s.anyNode().query, fmt.Sprintf("SELECT shoal.drop_token(name) FROM shoal.tokens WHERE name = '%s'", s.name))
	})
	s.expect(ctx, create, func(n *node) (client.Result, error) {
		result, err := n.query(ctx, create)
		if err == nil {
			target.Token = result.Rows[0][0]
		}
		return client.Result{}, err
	}, noRows)
	s.withClients(target, func(holder *client.Cluster) {
		line, _ := probe(firstPlant)
		s.post(ctx, holder, line, noRows)
		s.expect(ctx, drop, func(n *node) (client.Result, error) {
			return client.Result{}, drops.send(ctx, n.query, drop)
		}, noRows)
		for range 3 {
			s.post(ctx, holder, line, unauthorized)
		}
	})
}

func (s *story) withClients(target client.Target, use func(*client.Cluster)) {
	clients, err := client.Open(target)
	if err != nil {
		s.violated("cannot use other credentials: %v", err)
		return
	}
	defer clients.Close()
	use(clients)
}
