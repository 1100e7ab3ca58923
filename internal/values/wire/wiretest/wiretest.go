// Package wiretest pins what a package sends to other nodes or stores, in its testdata/formats. Two releases
// run side by side during an upgrade, so a line of that file may change only behind a new cluster version.
package wiretest

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

var repin = flag.Bool("repin", false, "write testdata/formats anew")

const fixture = "testdata/formats"

// Pin compares descriptions of formats with the package's fixture.
func Pin(t *testing.T, descriptions ...string) {
	t.Helper()
	got := slices.Compact(slices.Sorted(strings.Lines(strings.Join(descriptions, ""))))
	if *repin {
		check(t, os.MkdirAll("testdata", 0o755))
		check(t, os.WriteFile(fixture, []byte(strings.Join(got, "")), 0o644))
	}
	pinned, err := os.ReadFile(fixture)
	check(t, err)
	want := slices.Collect(strings.Lines(string(pinned)))
	if !slices.Equal(got, want) {
		t.Errorf("a format changed. Gate the change by the cluster's version, and run this test with -repin.\nIt was:\n%sIt is:\n%s", only(want, got), only(got, want))
	}
}

func only(lines, others []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) }), "")
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Bytes describes an encoding by an example.
func Bytes(name string, encoded []byte) string { return fmt.Sprintf("bytes %s %x\n", name, encoded) }

// Encoded describes what a method makes of its type's Sample.
func Encoded[T any](encode func(*T, []byte) []byte) string {
	sample := Sample[T]()
	return Bytes(fmt.Sprintf("%T", *sample), encode(sample, nil))
}
