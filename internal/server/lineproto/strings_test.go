package lineproto

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"shoal/internal/system/cpu"
	"shoal/internal/tests/tier"
)

// decodeTexts returns a body's strings, and how many of its readings and lines are of another kind.
func decodeTexts(t *testing.T, body []byte) (texts []string, numbers, malformed int) {
	var task cpu.Task
	task.Reset(t.Context(), nil, "", 0)
	for piece := range new(Decoder).Pieces(&task, body, Rules{Tables: testCatalog(), Precision: 1, Now: testNow}) {
		for _, reading := range piece.Readings {
			if text, isText := reading.Text(); isText {
				texts = append(texts, text)
			} else {
				numbers++
			}
		}
		malformed = piece.Malformed
	}
	return texts, numbers, malformed
}

func TestStringsEscapeOnlyQuotesAndBackslashes(t *testing.T) {
	lines := tags + ` a="C:\temp\new\recipe.xml" 1` + "\n" +
		"# a comment with x=\"\n\n" +
		`  ` + tags + `,note="x\ y" a="plain",n=1,b\="="\\n \\\n \"\t\"",c="two` + "\n\t" + `lines\r" 2` + "\r\n"
	want := []string{`C:\temp\new\recipe.xml`, "plain", `\n \\n "\t"`, "two\n\t" + `lines\r`}
	for _, padding := range []int{0, wholeBytes} {
		body := lines + strings.Repeat("#"+strings.Repeat(" ", 1022)+"\n", padding/1024)
		if got, _, malformed := decodeTexts(t, []byte(body)); !slices.Equal(got, want) || malformed != 0 {
			t.Errorf("with %d more bytes: got %q, and %d malformed lines", padding, got, malformed)
		}
	}
}

func TestLineWithMillionsOfTagsIsRefusedInLittleMemory(t *testing.T) {
	tier.NoRace(t)
	const size = 48 << 20
	for name, line := range map[string]string{
		"tags":              tags + strings.Repeat(",a=b", size/4) + " value=1",
		"tags and a string": tags + strings.Repeat(",a=b", size/4) + ` value="x"`,
	} {
		body := []byte(line + "\n" + tags + " value=1\n")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, numbers, malformed := decodeTexts(t, body)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; took > 4*size || numbers != 1 || malformed != 1 {
			t.Errorf("%s: %d MiB were allocated, for %d readings and %d malformed lines", name, took>>20, numbers, malformed)
		}
	}
}
