package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
)

func timed(cells ...string) string { return "time;v\n" + strings.Join(cells, ";1\n") + ";1\n" }

func TestNoPartOfATimeIsTakenForAnother(t *testing.T) {
	var cases []reading
	for _, cell := range []string{"Apr 13 10:15:30", "13 Apr 10:15:30", "04/13 10:15:30", "13.04. 10:15:30", "13.04.10:15:30", "13-Apr 10:15:30",
		"Sat Apr 13 10:15:30.5", "13-Apr 10", "13 Mar 1030", "04/13 1030", "24041210", "2024-04-13 0800-0900"} {
		cases = append(cases, reading{timed(cell), "!is not a time", nil})
	}
	for _, shape := range []string{"2024-04-13 %02d00-%02d00", "2024-04-13T%02d:00-%02d:00", "2024-04-13 %02d:00:00-%02d:00", "20240413T%02d0000-%02d00"} {
		cases = append(cases, reading{timed(fmt.Sprintf(shape, 8, 9), fmt.Sprintf(shape, 9, 10)), "!span", nil},
			reading{timed(fmt.Sprintf(shape, 0, 8), fmt.Sprintf(shape, 8, 16), fmt.Sprintf(shape, 16, 0)), "!span", nil})
	}
	for _, cell := range []string{"13APR24:10:00:00", "13APR24:10:00", "13/Apr/2024:10:00:00", "13 Apr 24:10:00:00", "2024-04-13:10:00", "2024-04-13\t10:00",
		"2024-04-13 12:00 + 02:00", "2024-04-13 06:00 EST5EDT", "2024-04-13 0500-0500"} {
		cases = append(cases, reading{timed(cell), "v 2024-04-13 10:00=1", nil})
	}
	expect(t, " YYYY-MM-DD HH24:MI", append(cases,
		reading{"date,time,v\n13-Apr,10:15:30,1\n", "!is not a time", nil},
		reading{timed("1890-01-01 10:53:28+00:53:28"), "v 1890-01-01 10:00=1", nil},
		reading{timed("2024-04-13T04:00:00-05:00", "2024-04-14T04:00:00-05:00"), "v 2024-04-13 09:00=1; v 2024-04-14 09:00=1", nil},
		reading{timed("2024-11-03T01:00:00-04:00", "2024-11-03T01:00:00-05:00"), "v 2024-11-03 05:00=1; v 2024-11-03 06:00=1", nil},
	)...)
}

func TestTitlesAndUnitsNameNoSensor(t *testing.T) {
	var cases []reading
	for head, want := range map[string]string{
		"Time zone,UTC\nDate/Time,Temp °C":         "Temp °C=1",
		"Sample time,60 s\nTime (UTC),Humidity %":  "Humidity %=1",
		"Zeitzone,Europe/Berlin\nZeitstempel,T °C": "!--time-zone Europe/Berlin",
		"Zeitzone,Etc/UTC\nZeitstempel,T °C":       "T °C=1",
		"Time zone,UTC\nRecorded,Speed":            "!--header-line",
		"Logger,Hall 3\nLogged,Temp °C":            "!--header-line",
		"Location,Hall\n,Temp (°C)":                "!--header-line",
		"Kessel,Nord\nGemessen,Druck [bar]":        "!--header-line",
		"Kessel,Nord\n\nGemessen,Druck":            "Druck=1",
		"timestamp,v\n,-":                          "v=1",
		"Meter,Hall\nTime,kW":                      "kW=1",
		"Date,March\nRecorded,Speed":               "!--header-line",
		"Date,Monday\nTimestamp,kW":                "kW=1",
		"Date,Monday\n,Flow":                       "!--header-line",
		"Unit,bar\nRecorded,Flow":                  "!--header-line",
		"Period,Flow\nUTC,l/s":                     "!--header-line",
		"time,flow\nUTC,litres":                    "flow=1",
		"Time,10 cm\n,°C":                          "10 cm=1",
		"Time,Flow\nDescription,Main pump":         "Flow=1",
		"Timestamp,flow\ndatetime,float":           "flow=1",
		",Flow\nTime,l/s":                          "!--header-line",
		"Date,today\nRecorded,Speed":               "!--header-line",
		"Start time,morning\nRecorded,Speed":       "!--header-line",
	} {
		cases = append(cases, reading{head + "\n2024-04-13 10:00:00,1\n", want, nil})
	}
	const campbell = `"TOA5","Mast","CR1000","1234","CR1000.Std.32","CPU:mast.CR1","5678","Hourly"
"TIMESTAMP","RECORD","BattV_Min","Wind"
"TS","RN","Volts","meters/second"
"","","Min","WVc"
"2024-04-13 10:00:00",0,12.5,"NAN"
"2024-04-13 11:00:00",1,12.4,3
`
	expect(t, "", append(cases, reading{campbell, "BattV_Min=12.5; BattV_Min=12.4; Wind=3", nil})...)
}

func TestDatesOfEightDigitsMayBeOfAnyYear(t *testing.T) {
	cluster, options := nodetest.Start(t, 1), forDevice("")
	connection := cluster.Connect(0)
	if _, err := connection.Exec(t.Context(), "CREATE TABLE terms (day date, at timestamptz)"); err != nil {
		t.Fatal(err)
	}
	options.Table, options.Constants = "terms", nil
	report, err := load(t, cluster, "day,at\n99991231,99991231\n18991230,18991230\n15821015,20240413\n", options)
	if got := column(t, connection, "SELECT day || ' ' || at::date FROM terms ORDER BY day"); got != "1582-10-15 2024-04-13; 1899-12-30 1899-12-30; 9999-12-31 9999-12-31" {
		t.Errorf("got %q, %+v, %v", got, report, err)
	}
}

func TestASteadyHourlySensorHasBothRepeatedHours(t *testing.T) {
	const day = "2024-10-27 "
	berlin := inZone("Europe/Berlin")
	expect(t, " HH24:MI",
		reading{timed(day+"02:00", day+"02:00", day+"03:00"), "v 00:00=1; v 01:00=1; v 02:00=1", berlin},
		reading{timed(day+"01:00", day+"02:00", day+"02:00"), "v 23:00=1; v 00:00=1; v 01:00=1", berlin},
		reading{timed(day+"01:00:02", day+"02:00:01", day+"02:00:01", day+"03:00:00"), "v 23:00=1; v 00:00=1; v 01:00=1; v 02:00=1", berlin},
		reading{timed(day+"01:50", day+"02:00", day+"02:00"), "!--repeated-hour", berlin},
	)
}
