package lineproto

import (
	"strings"
	"testing"
	"unicode/utf8"
)

// FuzzStringsComeBack escapes texts as InfluxDB's own clients do, among tags and keys that look like strings.
func FuzzStringsComeBack(f *testing.F) {
	f.Add(`C:\temp\`, "a\n=\"b", `x="y`)
	f.Fuzz(func(t *testing.T, first, second, name string) {
		if all := first + second + name; !utf8.ValidString(first) || !utf8.ValidString(second) || strings.Contains(all, "\x00") {
			return
		}
		text, token := strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace, strings.NewReplacer(",", `\,`, "=", `\=`, " ", `\ `).Replace
		body := tags + `,t=` + token(name) + `x ` + token(name) + `a="` + text(first) + `",n=1,b="` + text(second) + `"`
		got, _, malformed := decodeTexts(t, []byte(body))
		if malformed == 0 && len(first+second) < 60_000 && (len(got) != 2 || got[0] != first || got[1] != second) {
			t.Errorf("%q gave %q", body, got)
		}
	})
}
