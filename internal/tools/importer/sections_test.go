package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/importer"
)

const firstSection, secondSection = "\ntime,flow\n2024-04-13 10:00,1\n", "\ntime,flow\n2024-04-13 11:00,7\n"

func TestSectionsUnderDifferentTitlesAreNotMerged(t *testing.T) {
	const refusal = "!under another title"
	expect(t, "",
		reading{"Device,Pump 1" + firstSection + "\nDevice,Pump 2" + secondSection, refusal, nil},
		reading{"Device: North" + firstSection + "Device: South" + secondSection, refusal, nil},
		reading{"Pump 1" + firstSection + "Pump 2" + secondSection, refusal, nil},
		reading{"Device,Pump 1" + firstSection + "Device,Pump 2" + strings.Repeat("\n", 5<<20) + secondSection, refusal, nil},
	)
	cluster := nodetest.Start(t, 1)
	for i, file := range []string{
		"Device,Pump 1" + firstSection + "Device,Pump 1" + secondSection,
		"Exported,2024-04-14 08:00" + firstSection + "Exported,2024-04-15 08:00" + secondSection,
		"State,open" + firstSection + "2024-04-13 11:00,7\nState,closed\n",
		"Site,A\ntime,device,flow\n2024-04-13 10:00,p,1\nSite,B\ntime,device,flow\n2024-04-13 11:00,q,7\n",
		"Device,Pump 1" + firstSection + "Device,Pump 2" + secondSection,
	} {
		options := forDevice(fmt.Sprint(i))
		options.SingleHeader = strings.Contains(file, "Pump 2")
		if strings.Contains(file, ",device,") {
			delete(options.Constants, "device")
		}
		if report, err := load(t, cluster, file, options); err != nil || report.Saved != 2 || report.Malformed != 1 {
			t.Errorf("%q: %+v, %v", file, report, err)
		}
	}
}

func TestADatedNoteIsNotTheDataOfAFooter(t *testing.T) {
	const file = "time,a,b\n2024-04-13 10:00,1,2\n2024-04-13 11:00,7,8\nTotal,8,10\nExported,2024-04-14 08:00\n"
	if report, err := load(t, nodetest.Start(t, 1), file, forDevice("d")); err != nil || report.Saved != 4 || report.Malformed != 2 {
		t.Errorf("%+v, %v", report, err)
	}
	expect(t, "", reading{file + "2024-04-13 12:00,5,6\n", "!--single-header", nil})
}

func TestSectionsWhoseTitlesShareNoLabelAreNotMerged(t *testing.T) {
	const refusal = "!under another title"
	far := strings.Repeat("\n", 3<<20)
	expect(t, "",
		reading{"North" + firstSection + "South" + secondSection, refusal, nil},
		reading{firstSection + "South" + secondSection, refusal, nil},
		reading{"Works\nNorth" + firstSection + "Total,1\nWorks\nPower house" + secondSection, refusal, nil},
		reading{"North 2024-04-13" + firstSection + "South 2024-04-13" + secondSection, refusal, nil},
		reading{"North,2024-04-13 08:00" + firstSection + "South,2024-04-13 08:00" + secondSection, refusal, nil},
		reading{"Device,101" + firstSection + "Device,102" + secondSection, refusal, nil},
		reading{"Serial,20240101" + firstSection + "Serial,20240102" + secondSection, refusal, nil},
		reading{"Device,1.2.10" + firstSection + "Device,1.2.11" + secondSection, refusal, nil},
		reading{`Device: "Pump 1"` + firstSection + `Device: "Pump 2"` + secondSection, refusal, nil},
		reading{"[Pump 1]" + firstSection + "[Pump 2]" + secondSection, refusal, nil},
		reading{"Line,A\ntime,device,flow\n2024-04-13 10:00,p,1\nLine,B\ntime,device,flow\n2024-04-13 11:00,p,7\n", refusal, func(o *importer.Options) { delete(o.Constants, "device") }},
		reading{"1st floor" + firstSection + "2nd floor" + secondSection, refusal, nil},
		reading{"# Pump 1,raw" + firstSection + "# Pump 2,raw" + secondSection, refusal, nil},
		reading{"101" + firstSection + "102" + secondSection, refusal, nil},
		reading{"99,Pump" + firstSection + "100,Fan" + secondSection, refusal, nil},
		reading{"1A,Pump" + firstSection + "1B,Pump" + secondSection, refusal, nil},
		reading{"(1)" + firstSection + "(2)" + secondSection, refusal, nil},
		reading{"Tank 1 May 2024" + firstSection + "Tank 2 May 2024" + secondSection, refusal, nil},
		reading{"Minimum,Pump 1" + firstSection + "Maximum,Pump 1" + secondSection, refusal, nil},
		reading{"Instantaneous" + firstSection + "Average" + secondSection, refusal, nil},
		reading{"101,Pump" + firstSection + "102A,Main pump" + secondSection, refusal, nil},
		reading{"Tank #1 May 2024" + firstSection + "Tank #2 May 2024" + secondSection, refusal, nil},
		reading{"Tank No. 1 May 2024" + firstSection + "Tank No. 2 May 2024" + secondSection, refusal, nil},
		reading{"Minimum,1" + firstSection + "Maximum,1" + secondSection, refusal, nil},
		reading{"Minimum" + firstSection + "Note" + secondSection, refusal, nil},
		reading{"Raw,1 min" + firstSection + "Average,15 min" + secondSection, refusal, nil},
		reading{"Instantaneous,(kW)" + firstSection + "Average,(kW)" + secondSection, refusal, nil},
		reading{"北" + firstSection + "南" + secondSection, refusal, nil},
		reading{"time,flow\nNorth\n2024-04-13 10:00,1\ntime,flow\nSouth\n2024-04-13 11:00,7\n", refusal, nil},
		reading{"Pump 1" + firstSection + "Pump 2\n2024-04-13 11:00,7\n", refusal, nil},
		reading{"North" + firstSection + far + "South" + far + "time,flow" + far + "2024-04-13 11:00,7\n", refusal, nil},
	)
	cluster := nodetest.Start(t, 1)
	for i, file := range []string{
		"North" + firstSection + "North" + secondSection,
		`Device: "Pump 1"` + firstSection + `Device: "Pump 1"` + secondSection,
		"Date: 13.04.24" + firstSection + "Date: 14.04.24" + secondSection,
		"North" + firstSection + "-----" + secondSection,
		"North" + firstSection + "Total,1,2" + secondSection,
		"North, Sat 13 Apr 2024" + firstSection + "North, Sun 14 Apr 2024" + secondSection,
		firstSection + "Logger restarted" + secondSection,
		firstSection + "2024-0" + secondSection,
		"North" + firstSection + "cleaned" + far + "2024-04-13 10:00,1" + far + secondSection,
		"North" + firstSection + "2024-04-13 11:00,7\nSouth\ntime,flow\n",
	} {
		if report, err := load(t, cluster, file, forDevice(fmt.Sprint(i))); err != nil || report.Saved < 2 || report.Malformed != 1 {
			t.Errorf("%.80q: %+v, %v", file, report, err)
		}
	}
}

func TestANameIsNotTakenForADate(t *testing.T) {
	var readings []reading
	for _, titles := range [][2]string{
		{"Device,Separator 1001", "Device,Separator 1002"}, {"Device: Decanter-2001", "Device: Decanter-2002"}, {"DEC-2001", "DEC-2002"},
		{"MAC,00:11:22:33:44:55", "MAC,00:11:22:33:44:56"}, {"Serial,1234-56-78", "Serial,1234-56-79"}, {"Serial,2024-03-09", "Serial,2024-03-10"},
		{"Meter A-2024-03-09", "Meter A-2024-03-10"}, {"Meter 2024-03-09-1", "Meter 2024-03-10-1"}, {"Slot 1:01", "Slot 1:02"}, {"Group 1/2/10", "Group 1/2/11"},
		{"Depth,1.5 m", "Depth,15 m"}, {"Depth,-10", "Depth,10"}, {"Pump 1.12", "Pump 11.2"}, {"Pump 1 12", "Pump 11 2"}, {"Phase A+", "Phase A-"},
		{"From,Tank 1", "From,Tank 2"}, {"Start,Tank 1", "Start,Tank 2"}, {"Log 2024-04-13 08:00:00,101", "Log 2024-04-13 08:00:00,102"}, {"Minimum", "Maximum"},
		{"Serial,1 May 2024", "Serial,1 June 2024"}, {"Tank 1 May 2024", "Tank n1 May 2024"},
	} {
		readings = append(readings, reading{titles[0] + firstSection + titles[1] + secondSection, "!under another title", nil})
	}
	expect(t, "", readings...)
}

func TestSectionsWhoseTitlesDifferOnlyInADateAreSaved(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for i, titles := range [][2]string{
		{"Report March 9, 2024", "Report April 21, 2024"}, {"Report March 2024", "Report April 2024"}, {"Logged 09-Mar-24 10:00", "Logged 21-Mar-24 10:00"},
		{"Log started 09.03.24 10:00:00", "Log started 21.03.24 10:00:00"}, {"# Created Sat Mar  9 16:00:00 2024", "# Created Thu Mar 21 05:46:40 2024"},
		{"Period,2024-03-01 to 2024-03-31", "Period,2024-04-01 to 2024-04-30"}, {"Pump 1 at 2024-03-09T10:00:00Z", "Pump 1 at 2024-04-09T11:00:00+02:00"},
		{"Date:09.03.24", "Date:21.03.24"}, {"Log of 9 March 2024", "Log of 21 March 2024"}, {"Daily readings 13 Apr 2024", "Daily readings 14 Apr 2024"},
		{"Updated: 13 Apr 2024", "Updated: 14 Apr 2024"}, {"Downloaded,13-Apr-2024", "Downloaded,14-Apr-2024"}, {"Date,13-Apr-24", "Date,14-Apr-24"}, {"Tank,1 May 2024", "Tank,1 June 2024"},
		{"Period 1 Mar 2024 - 31 Mar 2024", "Period 1 Apr 2024 - 30 Apr 2024"}, {"Page 1 of 2", "Page 2 of 2"}, {"Pump 1", "(1 row)"}, {"Pump 1", "Total rows: 1"}, {"Pump 1", "2024-04-13T10:"}, {"Pump 1", "202404131030,"},
	} {
		if report, err := load(t, cluster, titles[0]+firstSection+titles[1]+secondSection, forDevice(fmt.Sprint(i))); err != nil || report.Saved != 2 {
			t.Errorf("%q: %+v, %v", titles, report, err)
		}
	}
}

func TestANumberIsADayAfterALabelThatIsJustDate(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for i, title := range []string{"Date - %d Apr 2024", "# Date – %d-Apr-24", "Timestamp: %d Apr 2024 10:00", "Date/Time,%d Apr 2024 10:00", "Pump 1\nDate - %d Apr 2024"} {
		if report, err := load(t, cluster, fmt.Sprintf(title, 13)+firstSection+fmt.Sprintf(title, 14)+secondSection, forDevice(fmt.Sprint(i))); err != nil || report.Saved != 2 {
			t.Errorf("%q: %+v, %v", title, report, err)
		}
	}
	var readings []reading
	for _, title := range []string{
		"Date - Tank %d May 2024", "Date - 13 Apr 2024 - %d", "Date - 13 Apr 2024,%d May 2024", "Line End - %d May 2024", "Day - %d May 2024", "Date-%d May 2024", "Timestamp %d May 2024",
		"Timestamp: 13 Apr 2024 10:00,Pump %d", "Timestamp: %d", "Timestamp: 1.%d.24", "Tank Date - %d May 2024",
	} {
		readings = append(readings, reading{fmt.Sprintf(title, 1) + firstSection + fmt.Sprintf(title, 2) + secondSection, "!under another title", nil})
	}
	expect(t, "", readings...)
}

func TestATitleMayStartLikeAHeader(t *testing.T) {
	var readings []reading
	for _, title := range []string{"Timestamp: 13 Apr 2024 10:00,Pump %d", "Date: 2024-04-13,Pump %d", "Time series,Pump %d"} {
		readings = append(readings, reading{fmt.Sprintf(title, 1) + firstSection + fmt.Sprintf(title, 2) + secondSection, "!under another title", nil})
	}
	expect(t, "", append(readings, reading{firstSection + "Time series,Pump 2" + secondSection, "!under another title", nil})...)
	if report, err := load(t, nodetest.Start(t, 1), "Date: 2024-04-13,Pump 1"+firstSection+"Date: 2024-04-14,Pump 1"+secondSection, forDevice("d")); err != nil || report.Saved != 2 {
		t.Errorf("under the same title: %+v, %v", report, err)
	}
}

func TestARowWithAnEmptyTimeCostsOnlyItself(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	around := func(above, row string) string {
		return "time,a,b\n2024-04-13 10:00," + above + "\n" + row + "\n2024-04-13 11:00," + above + "\n"
	}
	for i, file := range []string{
		around("20.1,40.5", ",20.3,41.0"), around("20.1,40.5", ",,41.0"), around("-4,12", ",-4,13"), around("0,0", ",0,0"), around("5,1.5", ",6,1.5"),
		"time;a;b\n2024-04-13 10:00;1,5;2,5\n;1,6;2,4\n2024-04-13 11:00;7;8\n",
	} {
		if report, err := load(t, cluster, file, forDevice(fmt.Sprint(i))); err != nil || report.Saved != 4 || report.Malformed != 1 {
			t.Errorf("%q: %+v, %v", file, report, err)
		}
	}
	// These are also how a header of numbered channels, depths or wavelengths looks.
	const refusal = "!--single-header"
	expect(t, "",
		reading{around("1,2", ",3,4"), refusal, nil}, reading{around("100.2,101.7", ",101,102"), refusal, nil}, reading{around("20.1,40.5", ",0.5,1.0"), refusal, nil},
		reading{",0.5,1.0\n2024-04-13 10:00,1.4,2.1\n,1.5,2.0\n2024-04-13 11:00,7,8\n", refusal, nil},
	)
}

func TestANumberBeforeAMonthMayBeADevices(t *testing.T) {
	var readings []reading
	for _, title := range []string{
		"Tank,%d May 2024", "Tank: %d May 2024", "Tank (%d May 2024)", "Tank %d-May-2024", "Tank - %d May 24", "Log %d May 2024", "Hall 3,%d May 2024", "Station %d May 2024", "北 %d May 2024", "#%d May 2024",
		"Tank_%d May 2024", "Tank %d May 2024 08:00", "Tank,%d May 2024 10:00", "Pump %d Mar-2024 00:00", "Datum %d May 2024",
	} {
		readings = append(readings, reading{fmt.Sprintf(title, 1) + firstSection + fmt.Sprintf(title, 2) + secondSection, "!under another title", nil})
	}
	expect(t, "", readings...)
}

func TestASummaryInThePlaceOfATitleMayBeOne(t *testing.T) {
	far := strings.Repeat("\n", 3<<20)
	var readings []reading
	for _, titles := range [][2]string{
		{"Raw,1", "Average,15"}, {"Raw,0,100", "Average,0,100"}, {"Pump 1", "Total,#2"}, {"Pump 1", "Note,Pump 2"}, {"Start,Tank 1", "End,Tank 2"},
		{"Pump 1", "Pump 1\nTotal,12 kWh"}, {"Pump 1", "Average,15 min\nPump 1"}, {"Raw,1\nPump 1", "Average,15" + far + "Pump 1"},
		{"", "Total,Pump 2"}, {"-----", "Total,Line 2"}, {"2024-05-01", "Total,Pump 2"}, {"Export 2024-05-01", "Total,Pump 2\nExport 2024-05-02"},
		{"Pump,1", "Total,2"}, {"", "Total,Pump,2"}, {"Pump 1", "Average,15"}, {"Minimum,1", "Maximum,1\nMinimum,1"}, {"Restarted", "Rebooted"}, {"Note", "Comment\nNote"},
	} {
		readings = append(readings, reading{titles[0] + firstSection + titles[1] + secondSection, "!under another title", nil})
	}
	expect(t, "", readings...)
}

func TestASummaryAboveTheSameTitlesIsNoTitle(t *testing.T) {
	cluster, far := nodetest.Start(t, 1), strings.Repeat("\n", 3<<20)
	for i, titles := range [][2]string{
		{"Pump 1", "Total,12,kWh\nPump 1"}, {"", "Average,12"}, {"Range,5\nPump 1", "Total,12\nRange,5\nPump 1"}, {"Pump 1", "Note,cleaned\nPump 1"},
		{"Pump 1\n\n---\nDate,2024-04-13", "Total,12\nAverage,6\nPump 1\nDate,2024-04-14"}, {"Works\nPump 1", "Average,12" + far + "Works" + far + "Pump 1"},
	} {
		if report, err := load(t, cluster, titles[0]+firstSection+titles[1]+secondSection, forDevice(fmt.Sprint(i))); err != nil || report.Saved != 2 {
			t.Errorf("%.80q: %+v, %v", titles, report, err)
		}
	}
}

func TestAPlainTotalIsNoTitle(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for i, titles := range [][2]string{{"Pump 1", "Total,12"}, {"North", "Sum,,1.5"}, {"Logger X\nPump 1", "Total,12\nPump 1"}} {
		if report, err := load(t, cluster, titles[0]+firstSection+titles[1]+secondSection, forDevice(fmt.Sprint(i))); err != nil || report.Saved != 2 {
			t.Errorf("%q: %+v, %v", titles, report, err)
		}
	}
}

func TestATitleMayStartLikeData(t *testing.T) {
	var readings []reading
	for _, below := range []string{"\n2024-04-13", "\n13.04.2024 08:00", "\n2024-04-01 to 2024-04-30"} {
		readings = append(readings, reading{"North" + below + firstSection + "South" + below + secondSection, "!cut the file", nil})
	}
	for _, title := range []string{"10.0.%d.15", "10.0.%d.15,Pump", "1234-5%d-78,Pump\nWorks"} {
		readings = append(readings, reading{fmt.Sprintf(title, 5) + firstSection + fmt.Sprintf(title, 6) + secondSection, "!under another title", nil})
	}
	readings = append(readings, reading{"1" + firstSection + "2" + firstSection, "!under another title", nil})
	expect(t, "", readings...)
}

func TestATitleMayHaveADateUnderTheTimes(t *testing.T) {
	const refusal = "!under another title"
	far := strings.Repeat("\n", 3<<20)
	readings := []reading{
		{firstSection + "South\n14.04.2024,10:00" + secondSection, refusal, nil},
		{"North\n13.04.2024,10:00" + firstSection + "South" + far + "14.04.2024,10:00" + far + secondSection, refusal, nil},
		{"Pump 1,2024-04-13\nflow,time\n1,2024-04-13 10:00\nPump 2,2024-04-13\nflow,time\n7,2024-04-13 11:00\n", refusal, nil},
	}
	for _, title := range []string{
		"%s\n13.04.2024,10:00", "%s\n2024-04-01,2024-04-13", "2024-04-13,%s", "2024-04-13,Device,%s", "2024-04-13 09:00,%s", "%s\n2024-04-13,Daily report", "2024-04-13,%s,5",
	} {
		readings = append(readings, reading{fmt.Sprintf(title, "North") + firstSection + fmt.Sprintf(title, "South") + secondSection, refusal, nil})
	}
	expect(t, "", readings...)
}

func TestReadingsBesideADatedTitleAreNoTitles(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for i, file := range []string{
		"2024-04-13,Pump 1" + firstSection + "2024-04-14,Pump 1" + secondSection,
		"North\n13.04.2024,10:00" + firstSection + "North\n14.04.2024,11:00" + secondSection,
		"2024-04-13 09:00,Pump 1" + firstSection + "2024-04-13 10:30,NaN\n2024-04-13 09:00,Pump 1" + secondSection,
		"2024-04-13,Pump 1\ntime,state\n2024-04-13 10:00,open\n2024-04-14,Pump 1\ntime,state\n2024-04-14 10:00,shut\n",
		"2024-04-13 09:00,Pump 1\ntime,state\n2024-04-13 10:00,open\ntime,state\n2024-04-14 10:00,shut\n",
		"2024-04-13,Pump 1\ntime,flow\n2024-04-13,1\n2024-04-14,Pump 1\ntime,flow\n2024-04-14,7\n",
		"13.04.2024,10:00\ndate,time,flow\n13.04.2024,10:00,1\n13.04.2024,11:00,NaN\n14.04.2024,10:00\ndate,time,flow\n14.04.2024,10:00,7\n",
	} {
		if report, err := load(t, cluster, file, forDevice(fmt.Sprint(i))); err != nil || report.Saved < 2 {
			t.Errorf("%q: %+v, %v", file, report, err)
		}
	}
}

func TestTheWidthOfTextReadingsTellsThemFromDatedTitles(t *testing.T) {
	file := func(first, last, second, next string) string {
		const header = "\ntime,sensor,value\n"
		return first + header + "2024-04-13 10:00," + last + "\n" + second + header + "2024-04-13 11:00," + next + "\n"
	}
	const north, south, refusal = "2024-04-13 09:00,North", "2024-04-13 09:00,South", "!under another title"
	expect(t, "",
		reading{file(north, "valve,open", south, "valve,shut"), refusal, nil},
		reading{file("North\n"+north, "valve,open", "South\n"+north, "valve,shut"), refusal, nil},
		reading{file(north, "flow,1", south+",Hall,East", "flow,7"), refusal, nil},
		reading{file("2024-04-13,North", "flow,1", "2024-04-13,South,East", "flow,7"), refusal, nil},
	)
	cluster := nodetest.Start(t, 1)
	for i, rows := range [][2]string{
		{"flow,1\n2024-04-13 10:01,flow,NaN", "flow,7"}, {"flow,1", "flow,NaN\n2024-04-13 11:01,flow,7"}, {"valve,open", "flow,7"},
	} {
		if report, err := load(t, cluster, file(north, rows[0], north, rows[1]), forDevice(fmt.Sprint(i))); err != nil || report.Saved < 2 {
			t.Errorf("%q: %+v, %v", rows, report, err)
		}
	}
}

func TestDatedTitlesAreJudgedByTheColumnOfDates(t *testing.T) {
	const first, second = "\ndate,time,state\n2024-04-13,10:00,open\n", "\ndate,time,state\n2024-04-13,11:00,shut\n"
	expect(t, "",
		reading{"2024-04-13,North" + first + "2024-04-13,South" + second, "!under another title", nil},
		reading{"North\n2024-04-01,2024-04-13" + first + "South\n2024-04-01,2024-04-13" + second, "!under another title", nil},
	)
	file := "Date,2024-04-13\ndate,time,sensor,value\n2024-04-13,10:00,flow,1\n2024-04-13,10:01,flow,NaN\n" +
		"Date,2024-04-13\ndate,time,sensor,value\n2024-04-13,11:00,flow,7\n"
	if report, err := load(t, nodetest.Start(t, 1), file, forDevice("d")); err != nil || report.Saved != 2 {
		t.Errorf("%+v, %v", report, err)
	}
}

func TestATitleMayBeJustAUnixTime(t *testing.T) {
	const firstSection, secondSection = "\ntime,flow,temp,level\n2024-04-13 10:00,1,2,3\n", "\ntime,flow,temp,level\n2024-04-13 11:00,7,8,9\n"
	cluster := nodetest.Start(t, 1)
	for i, title := range []string{"Timestamp,171300000%d", "Timestamp,171300000%d000", "Pump 1\nTimestamp,171300000%d.5"} {
		if report, err := load(t, cluster, fmt.Sprintf(title, 1)+firstSection+fmt.Sprintf(title, 2)+secondSection, forDevice(fmt.Sprint(i))); err != nil || report.Saved != 6 {
			t.Errorf("%q: %+v, %v", title, report, err)
		}
	}
	var readings []reading
	for _, title := range []string{"Timestamp,1713000000,Pump %d", "Pump %d\nTimestamp,1713000000", "Serial,171300000%d", "Timestamp,%d"} {
		readings = append(readings, reading{fmt.Sprintf(title, 1) + firstSection + fmt.Sprintf(title, 2) + secondSection, "!--single-header", nil})
	}
	expect(t, "", readings...)
}

// This is a known issue, so the test is expected to fail. Each title reads like a row of its file, or a malformed one.
func TestATitleThatReadsLikeAReadingIsNotTakenForOne(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for i, file := range []string{
		"2024-04-13 09:00,Pump 1\ntime,state\n2024-04-13 10:00,open\n2024-04-13 10:30,Pump 2\ntime,state\n2024-04-13 11:00,shut\n",
		"2024-04-13 09:00,Pump,1" + firstSection + "2024-04-13 10:30,Pump,2" + secondSection,
		"2024-04-13 09:00,North\ntime,sensor,value\n2024-04-13 10:00,flow,1.5\n2024-04-13 09:00,South,East\ntime,sensor,value\n2024-04-13 10:10,flow,1.5\n",
		"North,09:00\nsensor,time,value\nflow,2024-04-13 10:00,1.5\nSouth,09:00\nsensor,time,value\nflow,2024-04-13 10:10,1.5\n",
	} {
		if _, err := load(t, cluster, file, forDevice(fmt.Sprint(i))); err != nil {
			t.Fatalf("%v: update this test and the known issue", err)
		}
	}
	t.Skip("expected to fail: both sections are saved under one device")
}

// This is a known issue, so the test is expected to fail. Each file reads just like one of two devices.
func TestHarmlessRowsThatCouldBeTitlesAreSaved(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for i, titles := range [][2]string{
		{"Exp. 13 Apr 2024", "Exp. 14 Apr 2024"}, {"North, 13 Apr 2024", "North, 14 Apr 2024"}, {"Pump 1", "Average,45%\nPump 1"},
		{"Export 13 Apr 2024 10:00", "Export 14 Apr 2024 10:00"}, {"Report 13 Apr 2024", "Report 14 Apr 2024"}, {"Daily report - 13 Apr 2024", "Daily report - 14 Apr 2024"},
		{"Pump 1", "Total,12 kWh\nPump 1"}, {"", "Total,12 kWh"}, {"Count,5\nPump 1", "Total,12\nCount,5\nPump 1"}, {"Pump 1\nRange,0,100", "Total,12,13"},
		{"Pump 1", "Note,cleaned"}, {"Pump 1", "Restart"}, {"Pump 1", "End"},
		{"2024-04-13 09:00,Pump 1", "2024-04-13 10:30,ERR"},
	} {
		if _, err := load(t, cluster, titles[0]+firstSection+titles[1]+secondSection, forDevice(fmt.Sprint(i))); err == nil || !strings.Contains(err.Error(), "--single-header") {
			t.Fatalf("%q: %v: update this test and the known issue", titles, err)
		}
	}
	t.Skip("expected to fail: these files need --single-header")
}

// This is a known issue, so the test is expected to fail. Each file reads just like one with a note or a total.
func TestATitleThatReadsLikeANoteIsNotTakenForOne(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	for i, title := range []string{"Note,Pump 2", "Total,2,Pump"} {
		if _, err := load(t, cluster, firstSection+title+secondSection, forDevice(fmt.Sprint(i))); err != nil && strings.Contains(err.Error(), "--single-header") {
			t.Fatalf("%q is now refused: update this test and the known issue", title)
		}
	}
	t.Skip("expected to fail: both sections are saved under one device")
}
