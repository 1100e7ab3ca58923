package httpapi_test

import (
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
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
	post(403, `plant \"paris\"`, "temperature,site=paris,machine=m1 value=1")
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
