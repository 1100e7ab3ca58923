package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"shoal/internal/tools/bench/client"
	"shoal/internal/tools/torture/record"
	"shoal/internal/tools/torture/runner"
)

const (
	storingLate = " WITH (late_readings = 'store')"
	overwriting = " ON CONFLICT (plant, line, device, sensor, ts) DO UPDATE SET value = excluded.value"
)

// race sends two texts at about the same time, once each, and reports which were acknowledged.
func (s *story) race(ctx context.Context, texts ...string) (done [2]bool) {
	if s.over {
		return done
	}
	var failures [2]error
	var sending sync.WaitGroup
	for i, text := range texts {
		sending.Go(func() {
			runner.Sleep(ctx, rand.N(5*time.Millisecond))
			_, failures[i] = s.anyNode().query(ctx, strings.ReplaceAll(text, "@", s.name))
		})
	}
	sending.Wait()
	for i, err := range failures {
		s.told = append(s.told, fmt.Sprintf("%.3fs beside another: %s: %v", s.now().Seconds(), texts[i], err))
		done[i], s.over = err == nil, s.over || outcomeOf(err) == record.Unknown
	}
	return done
}

func (s *story) overwriteOf(table, sensor string, value int) string {
	return fmt.Sprintf("INSERT INTO %s VALUES (%s, '%s', %s, '%d')%s;", table, secondPlant.key(), sensor, s.since, value, overwriting)
}

// ofRivals corrects a device beside another correction or a deletion. It must end as in some order of the two.
func (s *story) ofRivals(ctx context.Context) {
	set := func(a, b, text int) string {
		return s.overwriteOf("@", "a", a) + s.overwriteOf("@", "b", b) + s.overwriteOf("text_@", "c", text)
	}
	races := []struct {
		first, second string
		ends          []string
	}{
		{set(0, 1, 0), set(2, 0, 0), []string{"[[010]]", "[[200]]"}},
		{set(0, 1, 0), set(0, 0, 2), []string{"[[010]]", "[[002]]"}},
		{set(0, 1, 1), set(2, 2, 2), []string{"[[011]]", "[[222]]"}},
		{set(0, 1, 0), "DELETE FROM @", []string{"[[010]]", "[[0]]"}},
		{"INSERT INTO @ SELECT plant, line, device, sensor, ts, value + 1 FROM @" + overwriting, "DELETE FROM @ WHERE sensor = 'a'", []string{"[[10]]"}},
	}
	r := races[rand.IntN(len(races))]
	defer s.tidy(ctx, "DROP TABLE IF EXISTS @")
	s.run(ctx, "CREATE TABLE @ "+likeReadings+storingLate, noRows)
	s.run(ctx, set(0, 0, 0), noRows)
	if s.race(ctx, r.first, r.second) == [2]bool{true, true} {
		sql := strings.ReplaceAll("SELECT string_agg(value, '' ORDER BY sensor) FROM (SELECT sensor, value::text FROM @ UNION ALL SELECT sensor, value FROM text_@) x", "@", s.name)
		s.expect(ctx, sql, func(n *node) (client.Result, error) { return n.query(ctx, sql) }, r.ends...)
	}
	s.run(ctx, "DROP TABLE @", noRows)
}

// ofLock changes a table while another transaction copies it, or one of its columns, under a lock. The copy has the change if that is acknowledged.
func (s *story) ofLock(ctx context.Context) {
	create, fill := likeReadings+storingLate, s.overwriteOf("@", "a", 1)
	rebuild := "LOCK TABLE @; CREATE TABLE @_new " + create + "; INSERT INTO @_new TABLE @; DROP TABLE @; ALTER TABLE @_new RENAME TO @"
	changes := [][2]string{{"DELETE FROM @", "[[0]]"}, {s.overwriteOf("@", "a", 2), "[[2]]"}, {s.overwriteOf("@", "b", 2), "[[3]]"}}
	if rand.IntN(2) == 0 {
		create, fill = "(plant text, line text, device text, value int, PRIMARY KEY (plant, line, device))", "INSERT INTO @ VALUES ("+firstPlant.key()+", 1)"
		rebuild = []string{"LOCK TABLE @", "ALTER TABLE @ RENAME TO @_busy; ALTER TABLE @_busy RENAME TO @", "ALTER TABLE @ RENAME value TO busy; ALTER TABLE @ RENAME busy TO value"}[rand.IntN(3)] +
			"; ALTER TABLE @ ADD wide bigint; UPDATE @ SET wide = value; ALTER TABLE @ DROP value; ALTER TABLE @ RENAME wide TO value"
		changes[1][0], changes[2][0] = "UPDATE @ SET value = 2", "INSERT INTO @ VALUES ("+thirdPlant.key()+", 2)"
	}
	defer s.tidy(ctx, "DROP TABLE IF EXISTS @")
	s.run(ctx, "CREATE TABLE @ "+create, noRows)
	s.run(ctx, fill, noRows)
	change := changes[rand.IntN(len(changes))]
	if !s.race(ctx, change[0], rebuild)[0] {
		change[1] = "[[1]]"
	}
	s.run(ctx, "SELECT coalesce(sum(value), 0) FROM @", change[1])
	s.run(ctx, "DROP TABLE @", noRows)
}
