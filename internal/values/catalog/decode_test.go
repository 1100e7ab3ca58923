package catalog

import (
	"errors"
	"testing"

	"shoal/internal/values/version"
)

func TestAFieldOfANewerReleaseIsNeverErased(t *testing.T) {
	for _, text := range []string{`{"ClusterVersion": 5, "Motto": "x"}`, `{"ClusterVersion": 6, "Users": {"u": {"Name": "u", "Shifts": ["late"]}}}`} {
		_, wholeErr := Decode([]byte(text))
		_, patchErr := New().Patched([]byte(text))
		if !errors.Is(wholeErr, ErrUnknown) || !errors.Is(patchErr, ErrUnknown) {
			t.Errorf("%s gave %v and %v", text, wholeErr, patchErr)
		}
	}
	if old, err := Decode([]byte(`{"Version": 3, "LongGone": 1}`)); err != nil || old.Version != 3 || old.ClusterVersion != version.V5 {
		t.Errorf("an old catalog gave %+v, %v", old, err)
	}
}
