package backend

import (
	"strings"
	"testing"
)

func TestARefusalForWantOfMemoryNamesBothItsCauses(t *testing.T) {
	if text := (Rejection{Reason: RejectedNoRoom}).Explain(); !strings.Contains(text, "is new") || !strings.Contains(text, "layer") {
		t.Error(text)
	}
}
