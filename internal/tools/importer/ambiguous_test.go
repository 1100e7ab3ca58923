package importer_test

import (
	"testing"

	"shoal/internal/tools/importer"
)

func TestAChangeOfClocksMakesNoSpans(t *testing.T) {
	expect(t, " DD HH24:MI",
		reading{timed("2024-03-09T06:00:00-08:00", "2024-03-10T06:00:00-07:00"), "v 09 14:00=1; v 10 13:00=1", nil},
		reading{timed("2024-03-09 06:05:00-08:00", "2024-03-10 06:02:00-07:00", "2024-03-11 06:40:00-07:00"), "v 09 14:05=1; v 10 13:02=1; v 11 13:40=1", nil},
		reading{timed("2024-11-02T03:00:00-0400", "2024-11-03T03:30:00-0500"), "v 02 07:00=1; v 03 08:30=1", nil},
		reading{timed("2024-03-09T08:00-10:00", "2024-03-09T10:00-11:00"), "!--offsets", nil},
		reading{timed("2024-03-09T06:00-08:00", "2024-03-09T07:00-09:00"), "!--offsets", nil},
		reading{timed("2024-03-09T08:00-08:30", "2024-03-09T08:00-09:00"), "!--offsets", nil},
		reading{timed("2024-03-09T08:00:00-08:30", "2024-03-10T10:00:00-12:00"), "!--offsets", nil},
		reading{timed("2024-11-03T01:45-02:30", "2024-11-03T01:00-03:30"), "v 03 04:15=1; v 03 04:30=1", nil},
		reading{timed("2024-03-09 08:00-08:30", "2024-03-09 08:00-09:00"), "!--offsets", nil},
	)
}

func TestAHeaderThatResemblesUnitsDoesNotYieldToATitle(t *testing.T) {
	var cases []reading
	for head, want := range map[string]string{
		"Logger 7,Hall\nMesspunkt,Volt":      "!--header-line",
		"Kessel,Nord\nMesspunkt,kW":          "!--header-line",
		"Start time,morning\nMesspunkt,Volt": "!--header-line",
		"Logger 7,Hall\n,Volt":               "!--header-line",
		"Location,Hall\nUTC,kW":              "!--header-line",
		"Date,Monday\nRecorded,kW":           "!--header-line",
		"Wann,kW\nFormat,float":              "kW=1",
		"Time zone,UTC\nMesspunkt,Volt":      "!--header-line",
		"Time zone,UTC\n,Volt":               "!--header-line",
		"Date,Flow\nFormat,l/s":              "Flow=1",
		"Kessel,Nord\n,Volt":                 "!--header-line",
		"Wann,Flow\nUnit,l/s":                "Flow=1",
		",Flow\n,l/s":                        "Flow=1",
		"Zeit,Flow\nTT.MM.JJJJ hh:mm,l/s":    "Flow=1",
	} {
		cases = append(cases, reading{head + "\n2024-04-13 10:00:00,1\n", want, nil})
	}
	expect(t, "", append(cases, reading{"Logger 7,Hall\nMesspunkt,Volt\n2024-04-13 10:00:00,1\n", "Volt=1", func(o *importer.Options) { o.HeaderLine = 2 }})...)
}

func TestOfTwoHeadingsForTimesTheOneOverTimesCounts(t *testing.T) {
	expect(t, " HH24:MI",
		reading{"Time,time\n2024-04-13 10:00:00,-5\n", "time 10:00=-5", nil},
		reading{"time,Time,v\n5,2024-04-13,1\n", "!is not a time", nil},
		reading{"Time,time\n2024-04-13 10:00,5\n", "time 10:00=5", func(o *importer.Options) { o.Columns = map[string]string{"ts": "Time"} }},
		reading{"Time,time,v\n2024-04-13,10:00,1\n", "v 10:00=1", nil},
		reading{"Time,time\n5,2024-04-13 10:00\n", "Time 10:00=5", nil},
	)
}

func TestBothHoursAreNotForcedOnRisingTimes(t *testing.T) {
	const day = "2024-10-27 "
	both := func(o *importer.Options) {
		inZone("Europe/Berlin")(o)
		o.RepeatedHour = "both"
	}
	expect(t, " HH24:MI",
		reading{timed(day+"02:00", day+"02:30"), "!--repeated-hour first", both},
		reading{timed(day+"01:30", day+"02:00", day+"02:30"), "!--repeated-hour first", both},
		reading{timed(day+"02:00", day+"02:01"), "v 00:00=1; v 01:01=1", both},
		reading{timed(day+"01:59", day+"02:00", day+"02:01"), "!--repeated-hour first", both},
		reading{timed(day+"00:30", day+"02:00", day+"02:30", day+"04:00"), "v 22:30=1; v 00:00=1; v 01:30=1; v 03:00=1", both},
	)
}

func TestNamesThatOnlyLookAlikeAreNotSavedAsTwo(t *testing.T) {
	two := func(first, second string) string {
		return "time,sensor,value\n2024-04-13 10:00," + first + ",1\n2024-04-13 10:01," + second + ",2\n"
	}
	expect(t, "",
		reading{two("Öl ein", "Öl\u00a0ein"), `!"\u00d6l ein" and "\u00d6l\u00a0ein" look alike`, nil},
		reading{two("O\u0308l", "Öl"), "!look alike", nil},
		reading{two("flow\u200b", "flow"), "!look alike", nil},
		reading{"time,a b,a\u00a0b\n2024-04-13 10:00,1,2\n", "!look alike", nil},
		reading{two("a\u00a0b", "a\u00a0b"), "a\u00a0b=1; a\u00a0b=2", nil},
		reading{two("Ol", "Öl"), "Ol=1; Öl=2", nil},
	)
}

func TestATimeThatLacksAPieceSaysSo(t *testing.T) {
	expect(t, "", reading{"date,time,v\n2024-04-03,,1\n2024-04-03,10:00,1\n", "!marks a column of it that is empty", nil})
}
