package disk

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
	// mu keeps the commits in the order of their numbers. Nothing is written without it.
	mu   sync.Mutex
	last uint64
}

func commitKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyspace.KindCommit}, number)
}

// loadChain must come before the first commit.
func (d *DB) loadChain() error {
	found, err := d.readAllRecords()
	if err == nil {
		d.chain.last, err = found.lastCommit()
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

// Commit commits and releases a batch. Under failStopFS, only the store knows whether it
// reached the disk.
func (d *DB) Commit(batch *pebble.Batch, durability *pebble.WriteOptions) error {
	// A volatile store is never opened again. A commit's key would also make each of its tables overlap all the others.
	if d.options.Volatile {
		d.chain.mu.Lock()
		defer d.chain.mu.Unlock()
		return cmp.Or(errors.Join(d.Apply(batch, pebble.NoSync), batch.Close()), d.Err())
	}
	err := d.applyInOrder(batch, durability)
	if err == nil && durability.Sync {
		err = batch.SyncWait()
	}
	return cmp.Or(errors.Join(err, batch.Close()), d.Err())
}

func (d *DB) applyInOrder(batch *pebble.Batch, durability *pebble.WriteOptions) (err error) {
	if err := addSpares(batch); err != nil {
		return err
	}
	d.chain.mu.Lock()
	defer d.chain.mu.Unlock()
	for _, prefix := range [][]byte{nil, {keyspace.KindSpare}} {
		if d.chain.last == 0 {
			Set(batch, append(prefix, commitKey(0)...), nil)
		} else {
			Remove(batch, append(prefix, commitKey(d.chain.last)...))
		}
		Set(batch, append(prefix, commitKey(d.chain.last+1)...), nil)
	}
	if durability.Sync {
		err = d.ApplyNoSyncWait(batch, durability)
	} else {
		err = d.Apply(batch, durability)
	}
	if err == nil {
		d.chain.last++
	}
	return err
}
