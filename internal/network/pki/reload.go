package pki

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// describeFiles returns a text that changes whenever one of the folder's certificates or keys does.
func describeFiles(dir string) (text string) {
	for _, name := range nodeFiles {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil {
			text += fmt.Sprintln(name, info.Size(), info.ModTime().UnixNano())
		}
	}
	return text
}

// HaveChanged reports whether the files differ from those that were read last, with or without success.
func (k *Keys) HaveChanged() bool { return describeFiles(k.dir) != k.lastRead }

// Reload reads the folder again, for the connections that are made from now on. After an error, the old certificates stay.
// Only one goroutine at a time may call it and HaveChanged.
func (k *Keys) Reload() error {
	k.lastRead = describeFiles(k.dir)
	fresh, err := loadCertificates(k.dir)
	if err != nil {
		return err
	}
	// Keys that share no authority with the old ones would cut the node off from its peers, and let in another cluster's.
	old := k.current.Load()
	if _, err := old.verify(fresh.chain); err != nil {
		if _, err := fresh.verify(old.chain); err != nil {
			return errors.New("the new " + nodeCertFile + " and the old one share no authority; add the new authority to " + AuthorityFile + " first, or restart the node")
		}
	}
	k.current.Store(fresh)
	return nil
}
