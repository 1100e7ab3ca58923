package importer

import "github.com/cockroachdb/pebble/v2/vfs"

// HoldAtMost makes the importer spool early.
func (im *Importer) HoldAtMost(bytes int) { im.heldBytes = bytes }

// Held returns how many bytes of readings are in memory.
func (im *Importer) Held() (bytes int) {
	for _, each := range im.series {
		bytes += len(each.data)
	}
	return bytes
}

// UseDisk sets where the importer keeps its temporary files.
func (im *Importer) UseDisk(disk vfs.FS) { im.disk = disk }

// Afresh returns an importer with nothing loaded, which knows what this one does of the cluster.
func (im *Importer) Afresh() *Importer {
	fresh := newImporter(im.target, im.Options)
	fresh.definitions = im.definitions
	return fresh
}
