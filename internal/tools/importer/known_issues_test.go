package importer_test

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"

	"shoal/internal/tools/client"
	"shoal/internal/tools/importer"
)

// These are known issues, so the test is expected to fail. Each file should be refused, or have a row left out.
func TestAFileWhoseMeaningIsInDoubtIsNotTakenWhole(t *testing.T) {
	t.Parallel()
	check := checker(t)
	fileOf := func(header string, cells ...string) string {
		for i, each := range cells {
			header += fmt.Sprintf("\n%d,%s", 1_710_324_000+i, each)
		}
		return header
	}
	var alike []string
	for draw := rand.New(rand.NewPCG(1, 2)); len(alike) < 300; {
		alike = append(alike, fmt.Sprintf("%d,%.2f", 1+draw.IntN(3), 21+draw.Float64()))
	}
	for name, file := range map[string]string{
		"tags of one level":     fileOf("time,k,v", alike...) + "\n",
		"a status of 1 and 0":   fileOf("time,v,Validity", "21.5,1", "21.6,1", "0,0", "21.7,1") + "\n",
		"fractions of a second": fileOf("time,Bruchteil,v", "0.25,21.5", "0.75,21.6", "0.5,21.7") + "\n",
		"a cut like the others": fileOf("time,v", "21.57", "22", "21.5", "21.25", "21.3"),
	} {
		t.Run(name, func(t *testing.T) {
			switch report, err := check(file); {
			case report.Malformed > 0 || strings.Contains(fmt.Sprint(err), " --"):
				t.Errorf("this now passes: make it a plain test, and remove the known issue (%v)", err)
			case err != nil:
				t.Skipf("cannot tell: %v", err)
			default:
				t.Skip("expected to fail: all its cells are taken for readings")
			}
		})
	}
}

// This is a known issue, so the test is expected to fail. The numbers of tags that are logged in bursts give the same rows.
func TestAGearIsNoTag(t *testing.T) {
	t.Parallel()
	gears := "time,gear,speed\n"
	for i := range 300 {
		gear := 1 + i/7%5
		gears += fmt.Sprintf("%d,%d,%d.%d\n", 1_710_324_000+i, gear, 20*gear+i%3, i%10)
	}
	if _, err := checker(t)(gears); err != nil {
		t.Skipf("expected to fail: %v", err)
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}

// This is a known issue, so the test is expected to fail.
func TestAnImportByAUserWhoMayNotReadSavesNoValueBesideAnotherRowsStatus(t *testing.T) {
	t.Parallel()
	cluster := start(t)
	admin := cluster.Connect(0)
	run(t, admin, `CREATE USER gateway PASSWORD 'secret' IN ROLE ingest;
		INSERT INTO text_readings VALUES ('p', 'l', 'd', 'n.quality', to_timestamp(1710324000), 'Bad')`)
	address, err := url.Parse(cluster.SQLURL(0))
	if err != nil {
		t.Fatal(err)
	}
	address.User = url.UserPassword("gateway", "secret")
	loader, err := importer.New(t.Context(), client.Target{address.String()}, forDevice("d"))
	if err != nil {
		t.Fatal(err)
	}
	defer loader.Close()
	if err = loader.Load(t.Context(), "file", strings.NewReader("time,n\n2024-03-13T10:00:00Z,7\n")); err == nil {
		err = loader.Save(t.Context(), func(int) {})
	}
	if err != nil {
		t.Fatal(err)
	}
	if column(t, admin, "SELECT t.value FROM readings JOIN text_readings t USING (ts)") == "Bad" {
		t.Skip("expected to fail: the value shows as Bad")
	}
	t.Error("this now passes: make it a plain test, and remove the known issue")
}
