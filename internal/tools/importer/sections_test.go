package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/server/node/nodetest"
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

// This is a known issue, so the test is expected to fail. Such a title looks just like a note under the first section.
func TestSectionsWhoseTitlesShareNoLabelAreNotMerged(t *testing.T) {
	if report, _ := load(t, nodetest.Start(t, 1), "North"+firstSection+"South"+secondSection, forDevice("d")); report.Saved == 2 {
		t.Skip("expected to fail: both sections are saved under one sensor")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

// This is a known issue, so the test is expected to fail. Such a row looks just like a header of sensors that are named by numbers.
func TestARowWithAnEmptyTimeCostsOnlyItself(t *testing.T) {
	report, err := load(t, nodetest.Start(t, 1), "time,a,b\n2024-04-13 10:00,1,2\n,3,4\n2024-04-13 11:00,7,8\n", forDevice("d"))
	if report.Saved == 0 && strings.Contains(fmt.Sprint(err), "--single-header") {
		t.Skipf("expected to fail: %v", err)
	}
	t.Errorf("if this now passes, make it a plain test, and remove the known issue: %+v, %v", report, err)
}
