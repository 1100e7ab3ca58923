package storage

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/keyspace"
	"shoal/internal/tests/tier"
	"shoal/internal/values/topology"
)

// Pebble takes damage in its manifest for a torn tail, and opens an older set of tables
// together with the newest log.
func TestDamagedManifestNeverLosesReadingsSilently(t *testing.T) {
	tier.Long(t)
	const rounds, each = 4, 3000
	intact := vfs.NewMem()
	s := must(openOn(intact, "data"))
	r, readings := s.Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range), steady(deviceA, epoch, rounds*each)
	for round := range rounds {
		check(t, s.db.Flush())
		appendReadings(r, topology.Stamp(round+1), readings[round*each:][:each])
		check(t, save(r))
	}
	check(t, s.Close())
	names := must(intact.List("data/pebble"))
	path := "data/pebble/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "MANIFEST") })]
	manifest := must(io.ReadAll(must(intact.Open(path))))

	for at := range manifest {
		fs, damaged := vfs.NewMem(), slices.Clone(manifest)
		must(vfs.Clone(intact, fs, "data", "data"))
		damaged[at] ^= 0x10
		file := must(fs.Create(path, vfs.WriteCategoryUnspecified))
		must(file.Write(damaged))
		check(t, file.Close())
		if count, err := countStored(fs, rounds); !errors.Is(err, ErrDamaged) && (err != nil || count != rounds*each) {
			t.Errorf("with byte %d of %d damaged, the store has %d readings, and the error is %v", at, len(manifest), count, err)
		}
	}
}

func countStored(fs vfs.FS, at topology.Stamp) (int64, error) {
	s, err := openOn(fs, "data")
	if err != nil {
		return 0, err
	}
	defer s.Close()
	recovered, err := s.Recover()
	if err != nil || len(recovered) == 0 {
		return 0, err
	}
	view := must(recovered[0].Data.(*Range).Open(Read{Span: keyspace.Everything, Stamp: at}))
	defer view.Close()
	return countReadings(view)
}
