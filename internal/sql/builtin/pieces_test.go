package builtin_test

import (
	"strings"
	"testing"
	"unsafe"

	"shoal/internal/sql/builtin"
	"shoal/internal/values/types"
)

// A piece counts for its own length wherever it is held.
func TestAPieceDoesNotKeepItsWholeString(t *testing.T) {
	whole := "a" + strings.Repeat(" ", 10000)
	for name, more := range map[string][]types.Value{
		"left": {types.NewInt(1)}, "rtrim": nil, "split_part": {types.NewText(" "), types.NewInt(1)}, "substring": {types.NewText("a")},
	} {
		argTypes := []types.Type{types.Text}
		for _, arg := range more {
			argTypes = append(argTypes, map[types.Kind]types.Type{types.KindInt: types.Int4, types.KindText: types.Text}[arg.Kind()])
		}
		f, err := builtin.Resolve(name, argTypes)
		if err != nil {
			t.Fatal(err)
		}
		piece, err := f.Call(&builtin.Env{}, append([]types.Value{types.NewText(whole)}, more...))
		if shared := unsafe.StringData(piece.Text()) == unsafe.StringData(whole); err != nil || piece.Text() != "a" || shared {
			t.Errorf("%s gives %q (%v), in its argument's memory: %t", name, piece.Text(), err, shared)
		}
	}
}
