package copyformat

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

func TestEveryLineIsLoadedOrRefused(t *testing.T) {
	const binaryFile = binarySignature + "\x00\x00\x00\x00\x00\x00\x00\x00" + "\x00\x01\x00\x00\x00\x01a" + "\xff\xff"
	filler := strings.Repeat("x", chunkBytes-1)
	for _, test := range []struct{ options, input, want string }{
		{"FORMAT csv, HEADER", "c\ra\rb\r", `["a" "b"] []`},
		{"FORMAT text", "a\rb\\\rc\rd", `["a" "b\rc" "d"] []`},
		{"FORMAT csv", "\"a\nb\"\r\"c\rd\"\re,f\rg\r", `["a\nb" "c\rd" "g"] [4]`},
		{"FORMAT csv", "\"a\rb\"\nc\r\nd\n", `["a\rb" "c" "d"] []`},
		{"FORMAT text", "a\\\r\nb\n", `["a\r" "b"] []`},
		{"FORMAT csv, HEADER", filler + "\r\na\r\n", `["a"] []`},
		{"FORMAT csv, HEADER", filler + "\ra\r", `["a"] []`},
		{"FORMAT csv", "a\nb\rc\nd\n", `["a" "d"] [2]`},
		{"FORMAT text", "a\r\nb\rc\r\nd\r", `["a" "d"] [2]`},
		{"FORMAT csv", "a\rb\nc\rd\r", `["a" "d"] [2]`},
		{"FORMAT text", "a\r\\.\r", `["a"] []`},
		{"FORMAT text", "a\n\\.\n\n", `["a"] []`},
		{"FORMAT text", "a\n\\.\nb\n", "refused"},
		{"FORMAT csv", "a\n\\.\n" + strings.Repeat("\n", 2*chunkBytes) + "b\n", "refused"},
		{"FORMAT text", "a\nb\\.c\nd\\.\ne\\\\.\n", `["a" "e\\."] [2 3]`},
		{"FORMAT csv", "b\\.c\n", `["b\\.c"] []`},
		{"FORMAT binary", binaryFile, `["a"] []`},
		{"FORMAT binary", binaryFile + binaryFile, "refused"},
	} {
		rows, bad, err := decodeAll(layout(t, test.options, types.Text), test.input)
		var texts []string
		for _, row := range rows {
			texts = append(texts, row[0].Text())
		}
		got := fmt.Sprintf("%q %v", texts, bad)
		if sqlstate.Is(err, pgerrcode.BadCopyFileFormat) {
			got = "refused"
		} else if err != nil {
			got = err.Error()
		}
		if got != test.want {
			t.Errorf("%s, %.40q: got %.80s, want %s", test.options, test.input, got, test.want)
		}
	}
}
