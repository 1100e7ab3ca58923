package naming

import (
	"strings"
	"testing"
)

func TestAPatternSplitsAName(t *testing.T) {
	for _, c := range [][3]string{
		{"{plant}.{line}.{device}.{sensor}", "BER.L3.PRESS01.TEMP.PV", "BER L3 PRESS01 TEMP.PV"},
		{"{plant}.{line}.{device}.{sensor}.*", "BER.L3.PRESS01.TEMP.PV", "BER L3 PRESS01 TEMP"},
		{`\\*\{device}_{sensor}`, `\\pi01\FIC101_SP_HI`, "p l FIC101 SP_HI"},
		{"{plant}/{line}/{line}/{device}", "ber/hall 1/(l3)/press", "ber hall 1/(l3) press s"},
		{"{plant}.{line}.{device}.{sensor}", "BER.L3.PRESS01", ""},
		{"{device}.{sensor}", "PRESS01.", ""},
	} {
		pattern, err := Parse(c[0])
		if err != nil {
			t.Fatal(err)
		}
		if names, fits := pattern.Split(c[1], [4]string{"p", "l", "d", "s"}); fits != (c[2] != "") || fits && strings.Join(names[:], " ") != c[2] {
			t.Errorf("%s splits %s into %q, %v", c[0], c[1], names, fits)
		}
	}
	for _, bad := range []string{"{site}.{sensor}", "{device}{sensor}", "{}.{sensor}"} {
		if _, err := Parse(bad); err == nil {
			t.Errorf("%s was taken for a pattern", bad)
		}
	}
}
