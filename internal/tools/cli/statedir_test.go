package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestASubscriberWithNoHomeStillHasAFolderForItsState(t *testing.T) {
	temporary := t.TempDir()
	home := filepath.Join(temporary, "no folder")
	if err := os.WriteFile(home, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{"STATE_DIRECTORY": "", "XDG_STATE_HOME": "", "HOME": home, "TMPDIR": temporary} {
		t.Setenv(name, value)
	}
	if err := os.WriteFile(filepath.Join(defaultStateDir(), "kept"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(defaultStateDir(), "kept")); err != nil {
		t.Error(err)
	}
}
