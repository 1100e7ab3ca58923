package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/tools/importer"
)

func TestLinesMayEndInCRBesideAnLF(t *testing.T) {
	expect(t, "",
		reading{"time,flow\r2024-07-01 10:00,1\r2024-07-01 10:01,2\r\n", "flow=1; flow=2", nil},
		reading{"time,note,flow\r2024-07-01 10:00,\"a\nb\",1\r2024-07-01 10:01,,2\r", "flow=1; flow=2", nil},
		reading{"time,\"flow\r\nl/s\"\r2024-07-01 10:00,1\r", "flow\nl/s=1", nil},
		reading{"time,tag,value\n2024-07-01 10:00,mode,\"a\rb\"\n", "mode='a\rb'", nil},
		reading{"Pipe 2\"\ntime,tag,value\n2024-07-01 10:00,mode,\"a\rb\"\n", "mode='a\rb'", nil},
		reading{"time,flow 2\"\r2024-07-01 10:00,1\r\n", `flow 2"=1`, nil},
		reading{"Pump\ntime,flow\r2024-07-01 10:00,1\r", "!the end of a line", nil},
		reading{`time,flow\n2024-07-01 10:00,1\n`, "!the end of a line", nil},
	)
}

func withTimeColumns(headings ...string) func(*importer.Options) {
	return func(o *importer.Options) { o.TimeColumns = headings }
}

func TestACounterDoesNotReplaceAWrittenDate(t *testing.T) {
	const counter = "Date,Time,Data\n2024-07-01,10:00:00,1234567890\n"
	expect(t, " YYYY HH24",
		reading{counter, "!--time-columns", nil},
		reading{counter, "Data 2024 10=1234567890", withTimeColumns("Date", "Time")},
		reading{"Date,Time,Time (ms),v\n2024-07-01,10:00:00,1200000000,1\n", "!--time-columns", nil},
		reading{"Date,epoch,v\n1999-01-01,915148800,1\n", "!--epoch unix", nil},
		reading{"Date,Time,epoch,v\n2024-07-01,12:00:00,1719828000,1\n", "v 2024 10=1", nil},
	)
}

func TestASensorIsNotTakenForAPartOfTheTime(t *testing.T) {
	const solids = "Timestamp,COD,SS\n2024-07-01 10:00,40,12\n"
	expect(t, " HH24:MI:SS",
		reading{solids, "!--time-columns", nil},
		reading{solids, "COD 10:00:00=40; SS 10:00:00=12", withTimeColumns("Timestamp")},
		reading{"Fecha,HR (%),Temp\n2024-07-01,18,21\n", "!--time-columns", nil},
		reading{"Date,Hour,Temp,mm\n2024-07-01,10,21,12\n", "!--time-columns", nil},
		reading{"Date,HR,MN,SC,v\n2024-07-01,10,11,12,1\n", "v 10:11:12=1", nil},
	)
}

func TestATableOfAnotherShapeIsNotTakenForTitles(t *testing.T) {
	const below = "time,flow\n2024-07-01 10:01,2\n"
	expect(t, "",
		reading{"time;flow\n2024-07-01 10:00;1\n" + below, "!another table", nil},
		reading{"\"Zeit\";\"Fluss\"\n\"01.07.2024 10:00\";\"1,5\"\n" + below, "!another table", nil},
		reading{"2024-07-01 10:00,1,7\n" + below, "!another table", nil},
		reading{"time;flow\n2024-07-01 10:00;1\n" + below, "flow=2", func(o *importer.Options) { o.HeaderLine = 3 }},
		reading{"Columns;time;flow\n" + below, "flow=2", nil},
		reading{"Logger;17;2024-07-01\n" + below, "flow=2", nil},
	)
}

func TestAColumnThatStepsWithinOneTimeIsAPartOfIt(t *testing.T) {
	expect(t, " HH24:MI:SS",
		reading{"Date,Hr,v\n2024-07-01,0,5\n2024-07-01,1,6\n2024-07-01,2,7\n", "v 00:00:00=5; v 01:00:00=6; v 02:00:00=7", nil},
		reading{"Hr,Day,Month,Year,v\n12,1,7,2024,7\n6,1,7,2024,6\n0,1,7,2024,5\n", "v 00:00:00=5; v 06:00:00=6; v 12:00:00=7", nil},
		reading{"Date,HR,v\n2024-07-01,18,5\n2024-07-02,19,6\n2024-07-03,20,7\n", "!--time-columns", nil},
		reading{"Date,Room,HR,v\n2024-07-01,a,18,5\n2024-07-01,b,19,6\n2024-07-01,c,20,7\n", "!--time-columns", nil},
		reading{"Date,Room,HR,v\n2024-07-01,1,18,5\n2024-07-01,2,19,6\n2024-07-01,3,22,7\n", "!--time-columns", nil},
	)
}

func TestATitleWithATimeIsNoTable(t *testing.T) {
	const below = "No,time,flow,p\n1,2024-07-01 10:01,2,\n"
	expect(t, "",
		reading{"2024-07-01 | Plant North | 3\n" + below, "flow=2", nil},
		reading{"Start,2024-07-01 10:00,Interval,60,s\nEnd,2024-07-01 11:00,Count,60,rows\n" + below, "flow=2", nil},
		reading{"Channels;flow;p\nStart;2024-07-01 10:00\n" + below, "flow=2", nil},
		reading{"2024-07-01 09:00;flow;1\n2024-07-01 10:00;flow;1\n" + below, "!another table", nil},
		reading{"Zeit;Name;Wert\n2024-07-01 10:00;flow;1\n" + below, "!another table", nil},
		reading{"2024-07-01 10:00;flow;1\ntime,tag,value\n2024-07-01 10:01,flow,2\n", "!another table", nil},
	)
}

func TestATableOfTextKeepsStatuses(t *testing.T) {
	cluster, options := start(t), forDevice("d")
	options.Table = "text_readings"
	_, err := load(t, cluster, "time,tag,value,quality\n2024-07-01 10:00,batch,007,Uncertain\n2024-07-01 10:01,batch,,Bad\n", options)
	got := column(t, cluster.Connect(0), "SELECT sensor || '=' || value FROM text_readings ORDER BY sensor, ts")
	if want := "batch=007; batch.quality=Uncertain; batch.quality=Bad"; got != want || err != nil {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}

func TestEachDevicesSensorHasItsOwnKind(t *testing.T) {
	cluster := start(t)
	for _, mixed := range []string{"", "text", "split"} {
		options := forDevice("")
		options.Constants, options.Mixed = map[string]string{"plant": "p" + mixed, "line": "l"}, mixed
		_, err := load(t, cluster, "time,device,tag,value\n2024-07-01 10:00,a,level,High\n2024-07-01 10:01,a,level,None\n2024-07-01 10:00,b,level,20.5\n", options)
		got := column(t, cluster.Connect(0), `SELECT device || quote_literal(value) FROM text_readings WHERE plant = $1
			UNION ALL SELECT device || value::text FROM readings WHERE plant = $1 ORDER BY 1`, "p"+mixed)
		if want := "a'High'; a'None'; b20.5"; got != want || err != nil {
			t.Errorf("with %q: got %q and %v, want %q", mixed, got, err, want)
		}
	}
}

func TestRowsAreSavedAsMeantOrNotAtAll(t *testing.T) {
	cluster := start(t)
	connection := cluster.Connect(0)
	if _, err := connection.Exec(t.Context(), "CREATE TABLE stops (plant text, line text, device text, cause text, at timestamptz)"); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]reading{
		"a repeated hour":           {"cause,at\na,2024-10-27 01:30\nb,2024-10-27 02:30\n", "!--repeated-hour", inZone("Europe/Berlin")},
		"a flag for readings":       {"at,clock\n2024-07-01,14:30\n", "!only for readings", withTimeColumns("at", "clock")},
		"an ignored heading's case": {"cause,at\na,2024-07-01\n", "a", func(o *importer.Options) { o.Ignore = []string{"AT"} }},
		"another delimiter above":   {"cause;at\na;2024-07-01\ncause,at\nb,2024-07-02\n", "!another table", nil},
		"an exported mark":          {"cause,at\n\"\ufeffa\",\n", "\ufeffa", nil},
		"a joined file's mark":      {"cause,at\n\ufeffa,\n", "a", nil},
		"another file's heading":    {"cause\na\n", "a", func(o *importer.Options) { o.Ignore = []string{"cause %"} }},
		"a joined sheet's mark":     {"cause,at\r\n\ufeffa,\r\n", "a", nil},
	} {
		options := forDevice(name)
		options.Table = "stops"
		if c.adjust != nil {
			c.adjust(&options)
		}
		_, err := load(t, cluster, c.file, options)
		got := column(t, connection, "SELECT concat_ws(' ', cause, at) FROM stops WHERE device = $1", name)
		if message, refused := strings.CutPrefix(c.want, "!"); refused && (got != "" || !strings.Contains(fmt.Sprint(err), message)) || !refused && (got != c.want || err != nil) {
			t.Errorf("%s: got %q and %v, want %q", name, got, err, c.want)
		}
	}
}

func TestAConstantThatReadingsCannotTakeIsRefused(t *testing.T) {
	expect(t, "", reading{"time,flow\n2024-07-01 10:00,1\n", "!--set", func(o *importer.Options) { o.Constants["quality"] = "Bad" }})
}

func TestAWiderReadingWithAWordIsNotTakenForATitle(t *testing.T) {
	expect(t, "", reading{"2024-07-01 10:00,1,ERR,3\nts,a,b\n2024-07-01 10:01,1,2\n", "!--header-line", nil})
}

func TestABareCRInATitleChangesNoText(t *testing.T) {
	expect(t, "", reading{"Pump\rlog\r\ntime,tag,value\r\n2024-07-01 10:00,mode,\"a\r\nb\"\r\n", "!bare CR", nil})
}
