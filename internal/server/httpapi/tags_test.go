package httpapi_test

import (
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/sql/sqltest"
)

func TestATokenMapsItsSendersOwnTags(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	token := "Token " + queryText(t, admin, "SELECT shoal.create_token('berlin', 'ingest')")
	post := func(status int, reason string, lines ...string) {
		t.Helper()
		if got := send(t, "POST", cluster.HTTPURL(0)+"/write", strings.Join(lines, "\n"), "Authorization", token); got.status != status || !strings.Contains(got.body, reason) {
			t.Errorf("%q got %d %s", lines, got.status, got.body)
		}
	}
	expect(t, admin, [][2]string{
		{"SELECT shoal.map_tags('berlin', '{site', 'l', 'd')", "is no template"},
		{"SELECT shoal.map_tags('berlin', '{site|}', 'l', 'd')", "is no template"},
		{"SELECT shoal.map_tags('berlin', '', 'l', 'd')", "is no template"},
		{"SELECT shoal.map_tags('nobody', 'p', 'l', 'd')", "does not exist"},
		{"SELECT shoal.map_tags('berlin', 'p', 'l', 'd', 'equipment')", "no table of readings"},
		{"SELECT shoal.map_tags('berlin', '{site|berlin}', '{area|main}/{line|1}', '{machine}'), shoal.limit_to_plants('berlin', '{berlin,bonn}')", "t t"},
		{"TABLE shoal.tag_maps", "berlin {site|berlin} {area|main}/{line|1} {machine} readings"},
	}...)
	post(204, "",
		"temperature,site=bonn,machine=m1 value=21.5",
		"temperature,site=bonn,machine=m2,unit=C,host=gw,quality=Good value=22,max=30",
		`pressure,area=a,line=7,machine=m1,sensor=inlet,plant=old value=2,state="on"`,
		"readings,machine=m3 rpm=900")
	post(400, `tag \"machine\" is missing`, "temperature,site=bonn value=1", "temperature value=1")
	post(400, "is repeated", "temperature,machine=a,machine=b value=1")
	post(403, `plant "paris"`, "temperature,site=paris,machine=m1 value=1")
	expect(t, admin, [][2]string{
		{"SELECT plant, line, device, sensor, value FROM readings ORDER BY 1, 2, 3, 4", "berlin a/7 m1 pressure.inlet,plant=old 2; berlin main/1 m3 rpm 900; " +
			"bonn main/1 m1 temperature 21.5; bonn main/1 m2 temperature,unit=C 22; bonn main/1 m2 temperature.max,unit=C 30"},
		{"SELECT sensor FROM text_readings ORDER BY 1", "pressure.inlet.state,plant=old; temperature,unit=C.quality; temperature.max,unit=C.quality"},
		{"CREATE TABLE hosts (LIKE readings INCLUDING ALL)", ""},
		{"SELECT shoal.map_tags('berlin', 'berlin', 'it', '{host}', 'hosts')", "t"},
	}...)
	post(204, "", "cpu,host=gw1 idle=97")
	expect(t, admin, [][2]string{{"SELECT device, sensor FROM hosts", "gw1 cpu.idle"}, {"SELECT shoal.map_tags('berlin')", "t"}}...)
	post(400, "no table is named", "cpu,host=gw1 idle=97")
}

func TestATagMapFollowsItsTableAndKeepsItsSensors(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	admin := cluster.Connect(0)
	token := "Token " + queryText(t, admin, "SELECT shoal.create_token('berlin', 'ingest')")
	queryText(t, admin, "CREATE TABLE ovens (LIKE readings INCLUDING ALL)")
	for _, statement := range []string{
		"SELECT shoal.map_tags('berlin', 'p', 'l', '{machine}', 'ovens')",
		"ALTER TABLE ovens RENAME TO kilns",
		"BEGIN; ALTER TABLE kilns RENAME TO never; ROLLBACK",
		"BEGIN; ALTER TABLE kilns RENAME TO furnaces; CREATE TABLE kilns (LIKE readings INCLUDING ALL); INSERT INTO kilns VALUES ('p', 'l', 'd', 's', now(), 1); COMMIT",
	} {
		queryText(t, admin, statement)
		if got := send(t, "POST", cluster.HTTPURL(1)+"/write", "temp,machine=m value=1\novens,machine=m rpm=2\nkilns,machine=m rpm=3", "Authorization", token); got.status != 204 {
			t.Errorf("after %s: got %d %s", statement, got.status, got.body)
		}
	}
	expect(t, admin, [][2]string{{"SELECT sensor, count(*) FROM furnaces GROUP BY 1 ORDER BY 1", "kilns.rpm 4; rpm 4; temp 4"}, {"SELECT table_name FROM shoal.tag_maps", "furnaces"},
		{"BEGIN; ALTER TABLE kilns RENAME TO old; CREATE TABLE kilns (LIKE readings INCLUDING ALL); SELECT shoal.map_tags('berlin', 'p', 'l', 'd', 'kilns')", "acts at once"}}...)
}

func TestMappingATokenToItsRenamedTableAgainKeepsItsSensors(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	admin := cluster.Connect(0)
	token := "Token " + queryText(t, admin, "SELECT shoal.create_token('berlin', 'ingest')")
	queryText(t, admin, "CREATE TABLE ovens (LIKE readings INCLUDING ALL)")
	for _, statement := range []string{
		"SELECT shoal.map_tags('berlin', 'p', 'l', '{machine}', 'ovens')",
		"ALTER TABLE ovens RENAME TO kilns",
		"SELECT shoal.map_tags('berlin', 'p', 'l', '{machine|main}', 'kilns')",
	} {
		queryText(t, admin, statement)
		send(t, "POST", cluster.HTTPURL(0)+"/write", "ovens,machine=m rpm=2", "Authorization", token)
	}
	expect(t, admin, [2]string{"SELECT sensor, count(*) FROM kilns GROUP BY 1", "rpm 3"})
}

func TestATagMapIsNotLeftBehindByATableThatIsEmptiedAndRenamed(t *testing.T) {
	admin := sqltest.New(t).Session(t)
	admin.Must("CREATE TABLE ovens (LIKE readings INCLUDING ALL); SELECT shoal.create_token('berlin', 'ingest')")
	admin.Must("SELECT shoal.map_tags('berlin', 'p', 'l', 'd', 'ovens')")
	for _, text := range []string{"TRUNCATE ovens; ALTER TABLE ovens RENAME TO kilns", "ALTER TABLE ovens RENAME TO kilns; TRUNCATE kilns"} {
		if _, err := admin.Run(text); err == nil || !strings.Contains(err.Error(), "shoal.tag_maps") {
			t.Fatalf("%s: got %v", text, err)
		}
	}
	admin.Must("BEGIN; TRUNCATE ovens; COMMIT; ALTER TABLE ovens RENAME TO kilns; CREATE TABLE ovens (LIKE readings INCLUDING ALL); TRUNCATE ovens")
	if got := admin.Must("SELECT table_name FROM shoal.tag_maps").String(); got != "kilns" {
		t.Errorf("the token writes to %s", got)
	}
}
