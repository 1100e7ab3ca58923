package sql

import (
	"hash/maphash"
	"slices"
	"sync"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/parse"
	"shoal/internal/sql/plan"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// A statement's plan takes some tens of bytes of memory for each byte of its weight.
const (
	maxCacheWeight = 2 << 20
	maxEntryWeight = maxCacheWeight / 4
	minEntryWeight = 256
	// Past openWeight, a shape is kept only when it comes again.
	openWeight = maxCacheWeight / 16
	// maxVariants bounds the statements of one shape, which are searched in turn.
	maxVariants = 32
)

// planCache holds the newest plan of each statement. When it is full, it drops shapes at random.
type planCache struct {
	mu     sync.RWMutex
	shapes map[string]shapePlans
	weight int
	// seen holds hashes of shapes that were not kept. Texts that never repeat would otherwise push out the
	// plans that do, and give the collector a full cache to mark.
	seen map[uint64]bool
}

var shapeSeed = maphash.MakeSeed()

// admitsLocked reports whether a shape that the cache lacks is worth keeping.
func (c *planCache) admitsLocked(shape []byte) bool {
	const maxSeen = 1 << 14
	hash := maphash.Bytes(shapeSeed, shape)
	if c.weight < openWeight || c.seen[hash] {
		return true
	}
	if c.seen == nil || len(c.seen) == maxSeen {
		c.seen = map[uint64]bool{}
	}
	c.seen[hash] = true
	return false
}

// shapePlans is what the cache knows of one shape.
type shapePlans struct {
	// variants differ in their pinned literals. The oldest is first.
	variants []*statement
	// varied lists the literals that new variants are to lift. It is never changed in place.
	varied []int
}

func (c *planCache) find(current *catalog.Catalog, source *parse.Statement, declared []types.Type) *statement {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, s := range c.shapes[string(source.Shape)].variants {
		if s.matches(source, declared) && s.fits(current) {
			return s
		}
	}
	return nil
}

func (s *statement) matches(source *parse.Statement, declared []types.Type) bool {
	return s.isForSenderOf(source) && s.literals.Fit(source.Literals) && slices.Equal(s.declared, declared)
}

func (s *statement) isForSenderOf(source *parse.Statement) bool {
	return s.path == source.Path && s.limited == source.Limited
}

// knows reports whether some statement of the given shape has been parsed.
func (c *planCache) knows(shape []byte) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.shapes[string(shape)].variants != nil
}

// onlyReads reports whether a shape is known, and only as a plain query.
func (c *planCache) onlyReads(shape []byte) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	variants := c.shapes[string(shape)].variants
	return len(variants) > 0 && !slices.ContainsFunc(variants, func(s *statement) bool { return !s.onlyReads })
}

func (c *planCache) varied(shape []byte) []int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.shapes[string(shape)].varied
}

func (c *planCache) add(source *parse.Statement, s *statement) {
	s.weight = max(minEntryWeight, len(source.Shape)+s.literals.PinnedBytes(), s.size)
	if s.weight > maxEntryWeight || s.version == privateVersion {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shapes == nil {
		c.shapes = map[string]shapePlans{}
	}
	kept := c.shapes[string(source.Shape)].variants
	if kept == nil && !c.admitsLocked(source.Shape) {
		return
	}
	if i := slices.IndexFunc(kept, func(other *statement) bool { return other.matches(source, s.declared) }); i >= 0 {
		if kept[i].version < s.version {
			c.weight += s.weight - kept[i].weight
			kept[i] = s
		}
		return
	}
	for shape, plans := range c.shapes {
		if c.weight+s.weight <= maxCacheWeight {
			break
		}
		c.drop(&plans, len(plans.variants))
		delete(c.shapes, shape)
	}
	plans := c.shapes[string(source.Shape)]
	if len(plans.variants) == maxVariants {
		c.makeRoom(&plans)
	}
	plans.variants = append(plans.variants, s)
	c.shapes[string(source.Shape)] = plans
	c.weight += s.weight
}

// makeRoom stops pinning the literals that caused the most variants, if it can.
func (c *planCache) makeRoom(plans *shapePlans) {
	varied := bind.MostVaried(plan.Map(plans.variants, func(s *statement) *bind.Literals { return &s.literals }), plans.varied)
	if len(varied) == 0 {
		c.drop(plans, 1)
		return
	}
	plans.varied = slices.Concat(plans.varied, varied)
	c.drop(plans, len(plans.variants))
}

// drop removes a shape's oldest variants.
func (c *planCache) drop(plans *shapePlans, count int) {
	for _, s := range plans.variants[:count] {
		c.weight -= s.weight
	}
	plans.variants = slices.Delete(plans.variants, 0, count)
}
