package faults

import (
	"testing"

	"shoal/internal/tools/torture/runner"
)

func TestNoPowerIsCutUnderAFolderThatIsNoImage(t *testing.T) {
	if (&Machine{Node: &runner.Node{Dir: t.TempDir()}}).checkImage() == nil {
		t.Error("a plain folder passed for an image")
	}
}
