package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/network/pki"
)

func TestACertificateThatWasRefusedIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "keys")
		keys, err := pki.Init(dir, []string{"localhost"})
		if err != nil {
			t.Fatal(err)
		}
		// spoil undoes itself, and leaves the file's size and time as they were after its first call.
		spoil := func() {
			path := filepath.Join(dir, "node.crt")
			text, err := os.ReadFile(path)
			for i := range text {
				text[i] ^= 1
			}
			if err := errors.Join(err, os.WriteFile(path, text, 0o600), os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0))); err != nil {
				t.Error(err)
			}
		}
		spoil()
		time.AfterFunc(11*time.Second, spoil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var log strings.Builder
		(&Node{keys: keys, log: slog.New(slog.NewTextHandler(&log, nil))}).watchCertificate(ctx)
		if strings.Count(log.String(), "the old certificates stay") != 1 || strings.Count(log.String(), "reloaded") != 1 {
			t.Errorf("the node logged:\n%s", &log)
		}
	})
}
