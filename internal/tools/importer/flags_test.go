package importer_test

import (
	"testing"

	"shoal/internal/tools/importer"
)

func TestAFlagOverridesEachGuessAboutRowsAndTimes(t *testing.T) {
	const row = "2024-04-13 10:00,1\n"
	line := func(n int) func(*importer.Options) { return func(o *importer.Options) { o.HeaderLine = n } }
	expect(t, " HH24:MI",
		reading{",Flow\nTime,l/s\n" + row, "Flow 10:00=1", line(1)},
		reading{",Flow\nTime,l/s\n" + row, "l/s 10:00=1", line(2)},
		reading{"2024-04-13 09:00,60\n\ntime,v\n" + row, "!--header-line 3", nil},
		reading{"2024-04-13 09:00,60\n\ntime,v\n" + row, "v 10:00=1", line(3)},
		reading{"time,v\n" + row, "!--header-line", line(9)},
		reading{timed("2024-04-13 03:00-05:00"), "!--offsets", nil},
		reading{timed("2024-04-13 03:00-05:00"), "v 08:00=1", func(o *importer.Options) { o.Offsets = true }},
		reading{timed("2024-10-27 02:00", "2024-10-27 02:00"), "v 00:00=1; v 01:00=1", func(o *importer.Options) {
			inZone("Europe/Berlin")(o)
			o.RepeatedHour = "both"
		}},
	)
}
