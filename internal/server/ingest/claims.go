package ingest

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

// A sender that gives a sensor's name to the first of several devices must remember that for as long as the readings last.
// So the cluster keeps its claims, in a list that only grows. Each entry is a row that is written once.

const (
	// MostClaims bounds one entry.
	MostClaims = 1024
	// entriesPerRead bounds one reply.
	entriesPerRead = 64
)

// Claim is a question and its answer, as hashes that only senders understand.
type Claim [2]uint64

// Question says what is claimed.
func (c Claim) Question() uint64 { return c[0] }

// Answer says who claims it.
func (c Claim) Answer() uint64 { return c[1] }

// Claims is some of a list's, and the number of the first entry that the sender has not read.
type Claims struct {
	Next   uint64  `json:"next"`
	Claims []Claim `json:"claims"`
}

// ShareClaims returns the next entries of the list that has a name. If there are none, the offered claims first become one.
func (s *Saver) ShareClaims(ctx context.Context, list string, offered Claims) (Claims, error) {
	row := func(entry uint64) backend.Mutation {
		key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("claims"), xxhash.Sum64String(list)), entry)
		return backend.Mutation{Table: catalog.SequenceTable, Device: keys.Global, RowKey: string(key)}
	}
	if len(offered.Claims) > 0 {
		text, _ := json.Marshal(offered.Claims)
		entry := row(offered.Next)
		entry.New = []types.Value{types.NewInt(0), types.NewText(string(text))}
		if taken, err := s.conflictsOf(ctx, entry); err != nil || taken == nil {
			return Claims{offered.Next + 1, offered.Claims}, err
		}
	}
	// Deletions that must fail show the newest rows, visible or not.
	probes := make([]backend.Mutation, entriesPerRead)
	for i := range probes {
		probes[i] = row(offered.Next + uint64(i))
		probes[i].Old = []types.Value{types.NewInt(-1), types.Null()}
	}
	found, err := s.conflictsOf(ctx, probes...)
	shared := Claims{Next: offered.Next}
	for i := 0; i < len(found) && found[i].Mutation == i && len(found[i].Newest) > 1; i++ {
		var claims []Claim
		if err := json.Unmarshal([]byte(found[i].Newest[1].Text()), &claims); err != nil {
			return shared, fmt.Errorf("entry %d of the claims cannot be read: %w", shared.Next, err)
		}
		shared = Claims{shared.Next + 1, append(shared.Claims, claims...)}
	}
	return shared, err
}

// conflictsOf saves some mutations, or returns the rows that are in their way.
func (s *Saver) conflictsOf(ctx context.Context, mutations ...backend.Mutation) ([]backend.Conflict, error) {
	_, err := s.Writer.Save(ctx, mutations, backend.Author{})
	conflict, isConflict := errors.AsType[*backend.ConflictError](err)
	if !isConflict {
		return nil, err
	} else if conflict.GiveUp != nil {
		conflict.GiveUp()
	}
	return conflict.Conflicts, nil
}
