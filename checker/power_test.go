package main

import "testing"

func TestNoPowerIsCutUnderAFolderThatIsNoImage(t *testing.T) {
	if (&node{Dir: t.TempDir()}).checkImage() == nil {
		t.Error("a plain folder passed for an image")
	}
}
