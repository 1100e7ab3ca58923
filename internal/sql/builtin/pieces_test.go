package builtin_test

import (
	"errors"
	"io"
	"slices"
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

// waitMeter notes what was held at each wait for a turn.
type waitMeter struct {
	held    int
	atWaits []int
}

func (m *waitMeter) Yield() error {
	m.atWaits = append(m.atWaits, m.held)
	return nil
}

func (m *waitMeter) Hold(bytes int) error {
	m.held = bytes
	return nil
}

func (*waitMeter) HoldPatterns(int) error { return nil }

func TestAResultIsCountedBeforeItWaitsForATurn(t *testing.T) {
	const size = 1 << 20
	f, err := builtin.Resolve("repeat", []types.Type{types.Text, types.Int4})
	if err != nil {
		t.Fatal(err)
	}
	meter := &waitMeter{}
	args := []*types.Vector{{Kind: types.KindText, Strings: []string{"a"}}, {Kind: types.KindInt, Ints: []int64{size}}}
	if err := f.Apply(&builtin.Env{Meter: meter}, args, 2, &types.Vector{}); err != nil || !slices.Equal(meter.atWaits, []int{size, 2 * size}) {
		t.Errorf("at its waits the call held %v: %v", meter.atWaits, err)
	}
}

type fullMeter struct{ waitMeter }

func (*fullMeter) Hold(int) error { return io.ErrShortBuffer }

func TestAResultOfManyCopiesIsCountedBeforeItIsMade(t *testing.T) {
	a, part := types.NewText("a"), types.NewText(strings.Repeat("a", 32<<10))
	for name, call := range map[string]struct {
		argTypes []types.Type
		args     []types.Value
	}{
		"array_replace":     {[]types.Type{types.Text.Array(), types.Text, types.Text}, []types.Value{types.NewArray(slices.Repeat([]types.Value{a}, 8)), a, part}},
		"json_build_object": {slices.Repeat([]types.Type{types.Text}, 8), slices.Repeat([]types.Value{part}, 8)},
		"regexp_match":      {[]types.Type{types.Text, types.Text, types.Text}, []types.Value{part, types.NewText("(((((.*)))))"), types.NewText("")}},
	} {
		f, err := builtin.Resolve(name, call.argTypes)
		if err != nil {
			t.Fatal(err)
		}
		if result, err := f.Call(&builtin.Env{Meter: &fullMeter{}}, call.args); !errors.Is(err, io.ErrShortBuffer) || len(result.Text()) > 1 {
			t.Errorf("with no room, %s made %d bytes: %v", name, len(result.Text()), err)
		}
	}
}

func TestALargeResultIsCountedBeforeItIsMade(t *testing.T) {
	const size = 4 << 20
	a, count := types.NewText("a"), types.NewInt(size)
	part, half := types.NewText(strings.Repeat("a", 2<<10)), types.NewText(strings.Repeat("a", size/2))
	for id, args := range map[string][]types.Value{
		"repeat(text,int4)": {a, count}, "lpad(text,int4,text)": {a, count, a}, "replace(text,text,text)": {part, a, part}, "||(text,text)": {half, half},
		"regexp_replace(text,text,text,text)": {part, types.NewText(".+"), types.NewText(strings.Repeat(`\&`, 2<<10)), types.NewText("")},
		"encode(bytea,text)":                  {half, types.NewText("hex")},
	} {
		f, err := builtin.Lookup(id)
		if err != nil {
			t.Fatal(err)
		}
		if result, err := f.Call(&builtin.Env{Meter: &fullMeter{}}, args); err == nil || len(result.Text()) > 1 {
			t.Errorf("with no room, %s made %d bytes: %v", id, len(result.Text()), err)
		}
	}
}
