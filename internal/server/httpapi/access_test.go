package httpapi_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"shoal/internal/server/node/nodetest"
)

func logIn(t *testing.T, cluster *nodetest.Cluster, user string) *pgx.Conn {
	t.Helper()
	config := cluster.Connect(0).Config()
	config.User, config.Password = user, "secret"
	connection, err := pgx.ConnectConfig(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close(t.Context()) })
	return connection
}

const denied = "42501"

// expect runs statements in turn. Each gives its last rows, or an error that has the wanted text.
func expect(t *testing.T, connection *pgx.Conn, steps ...[2]string) {
	t.Helper()
	for _, step := range steps {
		var got []string
		var err error
		if statement, input, copies := strings.Cut(step[0], "\n"); copies {
			_, err = connection.PgConn().CopyFrom(t.Context(), strings.NewReader(input), statement)
		} else {
			results, failed := connection.PgConn().Exec(t.Context(), statement).ReadAll()
			for i := 0; failed == nil && i < len(results[len(results)-1].Rows); i++ {
				got = append(got, strings.Trim(fmt.Sprintf("%s", results[len(results)-1].Rows[i]), "[]"))
			}
			err = failed
		}
		if err == nil && strings.Join(got, "; ") != step[1] || err != nil && (step[1] == "" || !strings.Contains(err.Error(), step[1])) {
			t.Errorf("%s gave %q and %v, want %q", step[0], got, err, step[1])
		}
	}
}

func TestIngestCanOnlyAddReadings(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	expect(t, admin, [2]string{"CREATE USER gateway PASSWORD 'secret' IN ROLE ingest; CREATE TABLE jobs (id serial PRIMARY KEY); CREATE VIEW every AS TABLE readings", ""})
	gateway := logIn(t, cluster, "gateway")
	expect(t, gateway, [][2]string{
		{"SET TIME ZONE 'UTC'; SELECT 1, current_user, (SELECT count(*) > 0 FROM pg_class)", "1 gateway t"},
		{"BEGIN; INSERT INTO readings VALUES ('p', 'l', 'd', 's', '2024-01-01', 1) RETURNING value; COMMIT", ""},
		{"COPY text_readings FROM STDIN (FORMAT csv)\np,l,d,s,2024-01-01,on", ""},
		{"INSERT INTO rejected_readings VALUES ('p', 'l', 'd', 's', '2024-01-02', 1, 'bad', now()) ON CONFLICT DO NOTHING", ""},
		{"ALTER USER gateway PASSWORD 'secret'", ""},
	}...)
	for _, statement := range []string{
		"TABLE readings", "TABLE every", "EXPLAIN TABLE readings", "COPY readings TO STDOUT", "TABLE equipment", "TABLE shoal.ranges", "TABLE pg_stat_activity",
		"INSERT INTO readings SELECT plant, line, device, 'copy', ts, value FROM readings", "PREPARE q AS TABLE readings; EXECUTE q", "DECLARE c CURSOR WITH HOLD FOR TABLE readings",
		"INSERT INTO readings VALUES ('p', 'l', 'd', 't', now(), 1) RETURNING (SELECT max(value) FROM readings)",
		"INSERT INTO equipment VALUES ('p', 'l', 'd')", "COPY equipment FROM STDIN\n", "TRUNCATE work_orders", "TRUNCATE rejected_readings", "DELETE FROM rejected_readings", "DELETE FROM readings",
		"INSERT INTO rejected_readings VALUES ('p', 'l', 'd', 's', '2024-01-02', 1) ON CONFLICT (plant, line, device, sensor, ts, value) DO UPDATE SET reason = 'x'",
		"SELECT nextval('jobs_id_seq')", "DROP TABLE jobs", "SELECT shoal.create_token('mine', 'admin')",
	} {
		expect(t, gateway, [2]string{statement, denied})
	}
	expect(t, admin, [][2]string{{"REVOKE ingest FROM gateway", "drop the user instead"}, {"GRANT read TO gateway", ""}, {"SELECT role FROM shoal.users WHERE name = 'gateway'", "ingest, read"}}...)
	expect(t, gateway, [][2]string{{"SELECT count(*) FROM readings", "1"}, {"DELETE FROM equipment", denied}, {"BEGIN; INSERT INTO readings VALUES ('p', 'l', 'd', 'u', now(), 1)", ""}}...)
	expect(t, admin, [2]string{"REVOKE ingest FROM gateway", ""})
	expect(t, gateway, [][2]string{{"COMMIT", denied}, {"INSERT INTO readings VALUES ('p', 'l', 'd', 'u', now(), 1)", denied}}...)

	token := "Token " + queryText(t, admin, "SELECT shoal.create_token('line3', 'ingest')")
	for request, want := range map[string]int{"POST /write": 204, "POST /api/v2/write": 204, "POST /query?q=CREATE+DATABASE+x": 200, "POST /console/sql": 403, "GET /metrics": 403, "GET /console/overview?since=0": 403} {
		method, path, _ := strings.Cut(request, " ")
		if got := send(t, method, cluster.HTTPURL(0)+path, tags+" posted=1 1", "Authorization", token); got.status != want {
			t.Errorf("%s got %d %s", request, got.status, got.body)
		}
	}
}

// startPlants has the plants p1, p10 and p2, and a contractor who may write p1 and p3.
func startPlants(t *testing.T) (cluster *nodetest.Cluster, admin, contractor *pgx.Conn) {
	cluster = nodetest.Start(t, 1)
	admin = cluster.Connect(0)
	expect(t, admin, [][2]string{
		{`INSERT INTO readings SELECT p, 'l', 'd', 's', '2024-01-01'::timestamptz + n * interval '1 s', 1 FROM unnest(ARRAY['p1', 'p10', 'p2']) p, generate_series(1, 5) n`, ""},
		{`INSERT INTO equipment SELECT plant, line, device, plant || ' model' FROM readings GROUP BY 1, 2, 3`, ""},
		{`CREATE VIEW both_plants AS SELECT * FROM readings WHERE plant IN ('p1', 'p2'); CREATE TABLE sites (name text PRIMARY KEY); CREATE TABLE notes (id serial PRIMARY KEY, plant text)`, ""},
		{`INSERT INTO sites VALUES ('p1'), ('p2'); SELECT shoal.split('p2') > 0`, "t"},
		{`CREATE USER contractor PASSWORD 'secret' IN ROLE write; SELECT shoal.limit_to_plants('contractor', ARRAY['p3', 'p1'])`, "t"},
		{"GRANT SELECT ON sites TO contractor", ""},
	}...)
	return cluster, admin, logIn(t, cluster, "contractor")
}

func TestALimitedUserSeesOnlyTheirPlants(t *testing.T) {
	_, admin, contractor := startPlants(t)
	const byPlant = "SELECT plant, count(*) FROM readings GROUP BY 1 ORDER BY 1"
	expect(t, admin, [][2]string{{byPlant, "p1 5; p10 5; p2 5"}, {"SELECT plants FROM shoal.users WHERE name = 'contractor'", "{p1,p3}"}}...)
	expect(t, contractor, [][2]string{
		{byPlant, "p1 5"},
		{"SELECT count(*) FROM both_plants", "5"},
		{"SELECT count(*) FROM readings WHERE plant > 'p1' OR plant LIKE 'p10%'", "0"},
		{"SELECT count(*) FROM readings WHERE line = 'l' AND device = 'd'", "5"},
		{"SELECT max(model) FROM readings JOIN equipment USING (plant, line, device)", "p1 model"},
		{"SELECT count(*) FROM equipment WHERE (CASE WHEN plant = 'p1' THEN '1' ELSE model END)::int = 1", "1"},
		{"SELECT name, (SELECT count(*) FROM readings WHERE plant = name AND line = 'l' AND device = 'd') FROM sites ORDER BY 1", "p1 5; p2 0"},
		{"SELECT count(*) FROM sites JOIN readings ON plant = name", "5"},
		{"SELECT count(*) FROM readings WHERE plant = 'p2'", denied},
		{"EXPLAIN ANALYZE SELECT value FROM readings WHERE (plant, line, device) = ('p2', 'l', 'd')", denied},
		{"SELECT count(*) FROM shoal.nodes", "1"},
		{"TABLE notes", denied}, {"TABLE shoal.ranges", denied}, {"TABLE shoal.events", denied}, {"TABLE shoal.corrections", denied},
	}...)
	var copied strings.Builder
	if _, err := contractor.PgConn().CopyTo(t.Context(), &copied, "COPY equipment (plant) TO STDOUT"); err != nil || copied.String() != "p1\n" {
		t.Errorf("COPY gave %q, %v", &copied, err)
	}
	expect(t, contractor, [2]string{"DECLARE c CURSOR WITH HOLD FOR SELECT plant FROM readings; FETCH 1 FROM c", "p1"})
	expect(t, admin, [][2]string{{"SELECT shoal.limit_to_plants('contractor', '{p2}')", "t"}, {"GRANT admin TO contractor", "lift that first"},
		{"SELECT shoal.limit_to_plants('admin', '{p2}')", "is an admin"}, {"SELECT shoal.limit_to_plants('nobody', '{p2}')", "no user or token"}}...)
	expect(t, contractor, [][2]string{{"FETCH 1 FROM c", denied}, {byPlant, "p2 5"}}...)
	expect(t, admin, [2]string{"SELECT shoal.limit_to_plants('contractor', '{}')", "t"})
	expect(t, contractor, [2]string{"SELECT count(*) FROM readings", "0"})
	expect(t, admin, [2]string{"SELECT shoal.limit_to_plants('contractor', NULL)", "t"})
	expect(t, contractor, [2]string{byPlant, "p1 5; p10 5; p2 5"})
}

func TestALimitedUserChangesOnlyTheirPlants(t *testing.T) {
	cluster, admin, contractor := startPlants(t)
	expect(t, contractor, [][2]string{
		{"UPDATE equipment SET vendor = 'mine' RETURNING plant", "p1"},
		{"UPDATE equipment SET plant = 'p4'", denied},
		{"UPDATE equipment SET vendor = 'mine' WHERE (plant, line, device) = ('p2', 'l', 'd')", denied},
		{"INSERT INTO equipment VALUES ('p2', 'l', 'd') ON CONFLICT (plant, line, device) DO UPDATE SET vendor = 'mine' RETURNING model", denied},
		{"INSERT INTO equipment VALUES ('p1', 'l', 'd') ON CONFLICT (plant, line, device) DO UPDATE SET plant = 'p4'", denied},
		{"COPY equipment (plant, line, device) FROM STDIN (FORMAT csv)\np2,l,e", denied},
		{"INSERT INTO readings VALUES ('p1', 'l', 'e', 's', now(), 1), ('p2', 'l', 'e', 's', now(), 1)", denied},
		{"COPY readings FROM STDIN (FORMAT csv)\np2,l,e,s,2024-01-01,1", denied},
		{"TRUNCATE equipment", denied}, {"DELETE FROM sites", denied}, {"SELECT setval('notes_id_seq', 7)", denied},
		{"BEGIN; DELETE FROM equipment RETURNING plant", "p1"},
	}...)
	token := "Token " + queryText(t, admin, "SELECT shoal.create_token('contractor', 'write')")
	expect(t, admin, [2]string{"SELECT shoal.limit_to_plants('contractor', '{p3}')", "t"})
	expect(t, contractor, [2]string{"COMMIT", denied})
	for _, credentials := range []string{token, basic("contractor", "secret")} {
		got := send(t, "POST", cluster.HTTPURL(0)+"/write", "readings,plant=p2,line=l,device=e s=1 1\nreadings,plant=p3,line=l,device=e s=1 1", "Authorization", credentials)
		if got.status != 403 || !strings.Contains(got.body, `1 readings saved`) || !strings.Contains(got.body, `plant "p2"`) {
			t.Errorf("the post got %d %s", got.status, got.body)
		}
		for _, got := range []reply{
			send(t, "POST", cluster.HTTPURL(0)+"/console/sql", "SELECT plant FROM readings", "Authorization", credentials),
			send(t, "GET", cluster.HTTPURL(0)+"/console/overview?since=0", "", "Authorization", credentials),
		} {
			if got.status != 200 || strings.Contains(got.body, "p2") {
				t.Errorf("the console got %d %s", got.status, got.body)
			}
		}
	}
	expect(t, admin, [][2]string{{"SELECT plant FROM readings WHERE device = 'e'", "p3"}, {"SELECT plant, vendor = 'mine' FROM equipment ORDER BY 1", "p1 t; p10 ; p2 "}}...)
}
