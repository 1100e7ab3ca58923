package sql

import (
	"slices"
	"sync"

	"shoal/internal/sql/parse"
	"shoal/internal/types"
)

// A statement's plan takes some tens of bytes of memory for each byte of its weight.
const (
	maxCacheWeight = 2 << 20
	maxEntryWeight = maxCacheWeight / 4
	minEntryWeight = 256
	// maxVariants bounds the statements of one shape, which are searched in turn.
	maxVariants = 64
)

// planCache holds the statements that were planned against the newest catalog that
// it has seen. When it is full, it drops shapes at random.
type planCache struct {
	mu      sync.RWMutex
	version uint64
	// shapes holds the statements of each shape, oldest first.
	shapes map[string][]*statement
	weight int
}

func (c *planCache) find(version uint64, source *parse.Statement, declared []types.Type) *statement {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if version != c.version {
		return nil
	}
	for _, s := range c.shapes[string(source.Shape)] {
		if s.literals.Fit(source.Literals) && slices.Equal(s.declared, declared) {
			return s
		}
	}
	return nil
}

// knows reports whether some statement of the given shape has been parsed.
func (c *planCache) knows(shape []byte) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.shapes[string(shape)] != nil
}

func (c *planCache) add(source *parse.Statement, s *statement) {
	s.weight = max(minEntryWeight, len(source.Shape)+s.literals.PinnedBytes(), s.size)
	if s.weight > maxEntryWeight || s.version == privateVersion {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.version < c.version {
		return
	}
	if s.version > c.version || c.shapes == nil {
		c.version, c.shapes, c.weight = s.version, map[string][]*statement{}, 0
	}
	for shape, variants := range c.shapes {
		if c.weight+s.weight <= maxCacheWeight {
			break
		}
		for _, dropped := range variants {
			c.weight -= dropped.weight
		}
		delete(c.shapes, shape)
	}
	variants := c.shapes[string(source.Shape)]
	if len(variants) == maxVariants {
		c.weight -= variants[0].weight
		variants = slices.Delete(variants, 0, 1)
	}
	c.shapes[string(source.Shape)] = append(variants, s)
	c.weight += s.weight
}
