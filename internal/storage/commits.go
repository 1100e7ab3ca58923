package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/storage/keyspace"
)

// commitChain shows whether Pebble still has every commit up to its newest. Pebble takes
// damage in its manifest for a torn tail, and then silently opens the newest log on top of
// an older set of tables.
//
// Each commit sets a key with its own number, and deletes that of the commit before. The
// first also sets key 0, which stays. So a lost run of commits leaves a third key, or no key 0.
type commitChain struct {
	// mu keeps the commits in the order of their numbers.
	mu   sync.Mutex
	last uint64
}

func commitKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyspace.KindCommit}, number)
}

// loadChain must come before the first commit.
func (s *Store) loadChain() error {
	found, err := s.readAllRecords()
	if err == nil {
		s.chain.last, err = found.lastCommit()
	}
	return err
}

// lastCommit returns the number of the newest commit, or fails if an earlier one is missing.
func (r records) lastCommit() (uint64, error) {
	var found []uint64
	for key := range r {
		if key[0] == keyspace.KindCommit {
			found = append(found, binary.BigEndian.Uint64([]byte(key[1:])))
		}
	}
	if len(found) == 0 {
		return 0, nil
	}
	if len(found) != 2 || slices.Min(found) != 0 {
		return 0, fmt.Errorf("%w: some commits before number %d are missing", ErrDamaged, slices.Max(found))
	}
	return slices.Max(found), nil
}

// commit commits and releases a batch. Under freezingFS, only the store knows whether it
// reached the disk.
func (s *Store) commit(batch *pebble.Batch, durability *pebble.WriteOptions) error {
	// A volatile store is never opened again. A commit's key would also make each of its tables overlap all the others.
	if s.options.Volatile {
		return cmp.Or(errors.Join(s.db.Apply(batch, pebble.NoSync), batch.Close()), s.Err())
	}
	err := s.applyInOrder(batch, durability)
	if err == nil && durability.Sync {
		err = batch.SyncWait()
	}
	return cmp.Or(errors.Join(err, batch.Close()), s.Err())
}

func (s *Store) applyInOrder(batch *pebble.Batch, durability *pebble.WriteOptions) (err error) {
	if err := addSpares(batch); err != nil {
		return err
	}
	s.chain.mu.Lock()
	defer s.chain.mu.Unlock()
	for _, prefix := range [][]byte{nil, {keyspace.KindSpare}} {
		if s.chain.last == 0 {
			set(batch, append(prefix, commitKey(0)...), nil)
		} else {
			remove(batch, append(prefix, commitKey(s.chain.last)...))
		}
		set(batch, append(prefix, commitKey(s.chain.last+1)...), nil)
	}
	if durability.Sync {
		err = s.db.ApplyNoSyncWait(batch, durability)
	} else {
		err = s.db.Apply(batch, durability)
	}
	if err == nil {
		s.chain.last++
	}
	return err
}
