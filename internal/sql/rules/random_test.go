package rules_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/tests/tier"
)

// Three sessions take turns at random, within transactions, savepoints and definitions.
func TestNoInterleavingBreaksARuleOrPartsAnIndexFromItsTable(t *testing.T) {
	for seed := range uint64(tier.Seeds(40)) {
		cluster, random := sqltest.New(t), rand.New(rand.NewPCG(seed, 0))
		sessions, judge := []*sqltest.Session{cluster.Session(t), cluster.Session(t), cluster.Session(t)}, cluster.Session(t)
		judge.Must(`CREATE TABLE crews (id int PRIMARY KEY); CREATE TABLE jobs (plant text DEFAULT 'p', line text DEFAULT 'l', device text, code int UNIQUE, grade int CHECK (grade < 5),
			crew int REFERENCES crews ON DELETE CASCADE ON UPDATE CASCADE, after int REFERENCES jobs (code) ON UPDATE SET NULL DEFERRABLE INITIALLY DEFERRED, PRIMARY KEY (plant, line, device));
			CREATE INDEX ON jobs (grade)`)
		var done []string
		for range 300 {
			who, statement := random.IntN(len(sessions)), randomStatement(random)
			_, err := sessions[who].Run(statement)
			if done = append(done, fmt.Sprint(who, "> ", statement, " -- ", err)); err != nil {
				if strings.Contains(err.Error(), "BUG") || strings.Contains(err.Error(), "internal") {
					t.Fatalf("seed %d:\n%s", seed, strings.Join(done, "\n"))
				}
				// A definition's lock would outlast the savepoint.
				if _, err := sessions[who].Run("ROLLBACK TO s"); err != nil || strings.HasSuffix(statement, "; COMMIT") {
					sessions[who].Must("ROLLBACK")
				}
			}
			got := judge.Must(`SELECT count(code) = count(DISTINCT code), count(code) = (SELECT count(*) FROM jobs WHERE code IN (0, 1, 2, 3, 4, 5)),
				count(grade) = (SELECT count(*) FROM jobs WHERE grade IN (0, 1, 2, 3, 4)),
				count(crew) = count(*) FILTER (WHERE crew IN (SELECT id FROM crews)), count(after) = count(*) FILTER (WHERE after IN (SELECT code FROM jobs)) FROM jobs`)
			_, err = judge.Run("BEGIN; INSERT INTO jobs (device, code) SELECT 'free' || n, n FROM generate_series(0, 5) n WHERE NOT EXISTS (SELECT FROM jobs WHERE code = n)")
			if judge.Must("ROLLBACK"); got.String() != "t|t|t|t|t" || err != nil {
				t.Fatalf("seed %d gives %s, and taking the free codes %v, after\n%s", seed, got, err, strings.Join(done, "\n"))
			}
		}
	}
}

func randomStatement(random *rand.Rand) string {
	const insert = "INSERT INTO jobs (device, code, grade, crew) VALUES ('#', #, #, #)"
	forms := []string{
		"BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "COMMIT", "COMMIT", "COMMIT", "SAVEPOINT s", "ROLLBACK TO s",
		insert, insert, insert + " ON CONFLICT DO NOTHING", insert + " ON CONFLICT (code) DO UPDATE SET grade = jobs.grade + 1, after = #",
		insert + " ON CONFLICT (plant, line, device) DO UPDATE SET code = excluded.code",
		"UPDATE jobs SET code = # WHERE code = #", "UPDATE jobs SET code = 5 - code", "UPDATE jobs SET device = '#' WHERE grade = #", "UPDATE jobs SET after = #, crew = # WHERE code = #",
		"UPDATE jobs SET grade = grade + 1 WHERE (plant, line, device) = ('p', 'l', '#')", "UPDATE jobs SET code = grade, after = code WHERE (plant, line, device) = ('p', 'l', '#')",
		"DELETE FROM jobs WHERE (plant, line, device) = ('p', 'l', '#')", "DELETE FROM jobs WHERE code = #", "SELECT * FROM jobs WHERE grade = # FOR UPDATE",
		"INSERT INTO crews VALUES (#), (#), (#) ON CONFLICT DO NOTHING", "INSERT INTO crews VALUES (#)", "DELETE FROM crews WHERE id = #", "UPDATE crews SET id = # WHERE id = #",
	}
	statement := forms[random.IntN(len(forms))]
	if random.IntN(20) == 0 {
		// Each ends its transaction, whose lock would only make the others wait.
		definitions := []string{"TRUNCATE jobs", "TRUNCATE crews CASCADE", "REINDEX TABLE jobs", "REINDEX TABLE crews", "ALTER TABLE jobs ALTER code TYPE int USING code + 0", "ALTER TABLE crews ALTER id TYPE int USING (id + 1) % 6"}
		statement = definitions[random.IntN(len(definitions))] + "; " + strings.Replace(statement, "BEGIN", "-- ", 1) + "\n; COMMIT"
	}
	for strings.Contains(statement, "#") {
		statement = strings.Replace(statement, "#", fmt.Sprint(random.IntN(6)), 1)
	}
	return statement
}
