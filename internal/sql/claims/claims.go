// Package claims remembers which device has which sensor's name.
//
// A sender that gives a sensor's name to the first of several devices must remember that for as long as the readings last.
// So the cluster keeps its claims, in a list that only grows. Each entry is a row that is written once.
package claims

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/contract/backend"
	"shoal/internal/values/catalog"
	"shoal/internal/values/keys"
	"shoal/internal/values/types"
)

const (
	// Most bounds one entry.
	Most = 1024
	// entriesPerRead bounds one reply.
	entriesPerRead = 64
)

// Claim is a question and its answer, as hashes that only senders understand.
type Claim [2]uint64

// Question says what is claimed.
func (c Claim) Question() uint64 { return c[0] }

// Answer says who claims it.
func (c Claim) Answer() uint64 { return c[1] }

// Page is some of a list's, and the number of the first entry that the sender has not read.
type Page struct {
	Next   uint64  `json:"next"`
	Claims []Claim `json:"claims"`
}

// List is the hash of a list's name.
type List uint64

// directory is the list whose questions are the other lists. Each is added before its first entry.
const directory List = 0

// Named returns the list that has a name.
func Named(name string) List { return List(xxhash.Sum64String(name) | 1) }

// Share returns the next entries of a list. If there are none, the offered claims first become one.
func (l List) Share(ctx context.Context, w backend.Writer, offered Page) (Page, error) {
	if l != directory && offered.Next == 0 && len(offered.Claims) > 0 {
		if err := directory.add(ctx, w, []Claim{{uint64(l)}}); err != nil {
			return Page{}, err
		}
	}
	row := func(entry uint64) backend.Mutation {
		key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("claims"), uint64(l)), entry)
		return backend.Mutation{Table: catalog.SequenceTable, Device: keys.Global, RowKey: string(key)}
	}
	if len(offered.Claims) > 0 {
		text, _ := json.Marshal(offered.Claims)
		entry := row(offered.Next)
		entry.New = []types.Value{types.NewInt(0), types.NewText(string(text))}
		if taken, err := backend.SaveUnlessConflicts(ctx, w, entry); err != nil || taken == nil {
			return Page{offered.Next + 1, offered.Claims}, err
		}
	}
	// Deletions that must fail show the newest rows, visible or not.
	probes := make([]backend.Mutation, entriesPerRead)
	for i := range probes {
		probes[i] = row(offered.Next + uint64(i))
		probes[i].Old = []types.Value{types.NewInt(-1), types.Null()}
	}
	found, err := backend.SaveUnlessConflicts(ctx, w, probes...)
	shared := Page{Next: offered.Next}
	for i := 0; i < len(found) && found[i].Mutation == i && len(found[i].Newest) > 1; i++ {
		var claims []Claim
		if err := json.Unmarshal([]byte(found[i].Newest[1].Text()), &claims); err != nil {
			return shared, fmt.Errorf("entry %d of the claims cannot be read: %w", shared.Next, err)
		}
		shared = Page{shared.Next + 1, append(shared.Claims, claims...)}
	}
	return shared, err
}

// read returns all of a list.
func (l List) read(ctx context.Context, w backend.Writer) (all Page, _ error) {
	for {
		page, err := l.Share(ctx, w, Page{Next: all.Next})
		if err != nil || page.Next == all.Next {
			return all, err
		}
		all = Page{page.Next, append(all.Claims, page.Claims...)}
	}
}

// add appends the claims whose questions a list lacks.
func (l List) add(ctx context.Context, w backend.Writer, claims []Claim) error {
	page, err := l.read(ctx, w)
	for known := map[uint64]bool{}; err == nil; {
		for _, c := range page.Claims {
			known[c.Question()] = true
		}
		if claims = slices.DeleteFunc(claims, func(c Claim) bool { return known[c.Question()] }); len(claims) == 0 {
			break
		}
		page, err = l.Share(ctx, w, Page{page.Next, slices.Clone(claims[:min(len(claims), Most)])})
	}
	return err
}

// Lists is all of a cluster's claims, as a backup has them.
type Lists map[List][]Claim

// Export reads every list, as it is now.
func Export(ctx context.Context, w backend.Writer) (Lists, error) {
	named, err := directory.read(ctx, w)
	all := Lists{}
	for i := 0; i < len(named.Claims) && err == nil; i++ {
		var page Page
		l := List(named.Claims[i].Question())
		page, err = l.read(ctx, w)
		all[l] = page.Claims
	}
	return all, err
}

// Import adds the claims that the cluster lacks.
func (all Lists) Import(ctx context.Context, w backend.Writer) error {
	for l, claims := range all {
		if err := l.add(ctx, w, claims); err != nil {
			return err
		}
	}
	return nil
}
