package plan

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/builtin"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/version"
)

type oldStep struct {
	Name  string
	Steps []oldStep
}

type grownStep struct {
	Name   string
	Limits []int `since:"7"`
	Steps  []grownStep
}

func TestATypeThatHasGrownKeepsItsBytesUntilANewFieldIsUsed(t *testing.T) {
	old := oldStep{"join", []oldStep{{Name: "scan"}}}
	oldBytes, _ := encode(reflect.ValueOf(old))
	grown := grownStep{Name: "join", Limits: []int{}, Steps: []grownStep{{Name: "scan"}}}
	if encoded, needs := encode(reflect.ValueOf(grown)); needs != version.V6 || !bytes.Equal(encoded, oldBytes) || encoded[0] != 5 {
		t.Errorf("it needs version %d and is %x, where it was %x", needs, encoded, oldBytes)
	}
	grown.Limits = nil
	var read grownStep
	if err := decode(oldBytes, reflect.ValueOf(&read).Elem()); err != nil || !reflect.DeepEqual(read, grown) {
		t.Errorf("the old bytes are read as %+v: %v", read, err)
	}

	grown.Steps[0].Limits = []int{3}
	encoded, needs := encode(reflect.ValueOf(grown))
	if needs != version.V7 || encoded[0] != 7 {
		t.Errorf("it needs version %d and has format %d", needs, encoded[0])
	}
	if err := decode(encoded, reflect.ValueOf(&read).Elem()); err != nil || !reflect.DeepEqual(read, grown) {
		t.Errorf("the new bytes are read as %+v: %v", read, err)
	}
}

func TestAFormatOfNoKnownVersionIsRefused(t *testing.T) {
	encoded := Fragment{Root: &Values{}}.Encode()
	for _, encoded[0] = range []byte{0, 4, 6, byte(version.Own().Newest) + 1} {
		if _, err := DecodeFragment(encoded); err == nil {
			t.Errorf("format %d was accepted", encoded[0])
		}
	}
}

func TestANewFunctionReachesReplicasOnlyOnceTheClusterHasItsVersion(t *testing.T) {
	call := &Values{Rows: [][]Expr{{&Call{Func: &builtin.Function{ID: "new()", Since: version.V7}}}}}
	if err := CheckVersion(call, version.V6); err != nil {
		t.Errorf("at the receiving node: %v", err)
	}
	sent := &Limit{Input: &Gather{Fragment: Fragment{Root: call}}}
	if err := CheckVersion(sent, version.V6); !sqlstate.Is(err, pgerrcode.ObjectNotInPrerequisiteState) {
		t.Errorf("at version 6: %v", err)
	}
	if err := CheckVersion(sent, version.V7); err != nil {
		t.Errorf("at version 7: %v", err)
	}
}
