package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/importer"
	"shoal/internal/tools/naming"
)

func TestAPatternSplitsAHistoriansTags(t *testing.T) {
	cluster := nodetest.Start(t, 1)
	loadBy := func(pattern, file string, constants map[string]string) error {
		options := importer.Options{Table: "readings", Constants: constants}
		options.TagPattern, _ = naming.Parse(pattern)
		_, err := load(t, cluster, file, options)
		return err
	}
	const long = "Tag,Timestamp,Value,Status\nBER.L3.PRESS01.TEMP.PV,1710324000,20.5,Good\nBER.L4.OVEN.MODE,1710324000,Auto,\n"
	if err := loadBy("{plant}.{line}.{device}.{sensor}", long+"SINUSOID,1710324000,1,\n", nil); !strings.Contains(fmt.Sprint(err), `line 4: Value: the tag "SINUSOID"`) {
		t.Errorf("a tag of another shape gave %v", err)
	}
	if err := loadBy("{device}.{sensor}", long, nil); !strings.Contains(fmt.Sprint(err), "--plant") {
		t.Errorf("a pattern with no plant gave %v", err)
	}
	for _, err := range []error{
		loadBy("{plant}.{line}.{device}.{sensor}", long, nil),
		loadBy("{device}_{sensor}", "time,FIC101_PV,FIC102_SP_HI\n1710324000,1,2\n", map[string]string{"plant": "MUC", "line": "L1"}),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	got := column(t, cluster.Connect(0), `SELECT concat_ws(' ', plant, line, device, sensor, value) FROM readings UNION ALL SELECT concat_ws(' ', plant, line, device, sensor, value) FROM text_readings ORDER BY 1`)
	if want := "BER L3 PRESS01 TEMP.PV 20.5; BER L3 PRESS01 TEMP.PV.quality Good; BER L4 OVEN MODE Auto; MUC L1 FIC101 PV 1; MUC L1 FIC102 SP_HI 2"; got != want {
		t.Errorf("got %s", got)
	}
}
