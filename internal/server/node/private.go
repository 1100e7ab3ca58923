package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
)

// othersBits is the part of a file's mode that is for other users than its owner.
const othersBits = 0o077

// keepPrivate closes a data folder's entries to other users, whatever the folder's own mode. The
// catalog's verifiers are in several of them, and allow passwords to be guessed offline.
//
// It sets the process's umask, and mends what an earlier release has written. Files within the log
// are left alone, as a new mode would make them look restored where files have no time of birth.
func keepPrivate(dir string, log *slog.Logger) {
	syscall.Umask(othersBits)
	for _, name := range []string{identityName, viewName, metaName, logName, dataName, segmentsName, copiesName, damagedName} {
		for _, path := range []string{filepath.Join(dir, name), filepath.Join(dir, name+".new")} {
			info, err := os.Stat(path)
			if err != nil || info.Mode()&othersBits == 0 {
				continue
			}
			if err := os.Chmod(path, info.Mode()&^othersBits); err != nil {
				log.Warn("other users of this machine can read a part of the data folder", "error", err)
			}
		}
	}
}
