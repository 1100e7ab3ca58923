package importer_test

import (
	"fmt"
	"testing"
)

func TestDevicesTakeTurnsAlsoIfTheirNumbersHaveAPoint(t *testing.T) {
	t.Parallel()
	file := "time,Anlage,temp\n"
	for i := range 12 {
		file += fmt.Sprintf("%d,%d.0,%d.5\n", 1710324000+i, i%2+1, 20+60*(i%2)+i%3)
	}
	expect(t, "", reading{file, "!seems to tell devices apart", nil})
}

func TestTurnsUnderAnUnknownHeadingAreInDoubtHoweverAlikeTheValuesAre(t *testing.T) {
	t.Parallel()
	file := "time,Anlage,temp\n"
	for i := range 12 {
		file += fmt.Sprintf("%d,%d,20.%d\n", 1710324000+i, i%2+1, i*7%10)
	}
	expect(t, "", reading{file, `!give --column device="Anlage"`, nil})
}
