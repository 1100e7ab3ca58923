package exec

import (
	"sync"
	"sync/atomic"
	"weak"
)

const (
	// smallTreeBytes is the most that a tree may hold and outlive a collection in its pool.
	smallTreeBytes = 4 << 20
	// A tree that holds more is kept while it is within a share of its statement's limit.
	largeTreeShare, mostLargeTrees = 16, 8
)

// treePool keeps the idle trees of one plan. Growing a large tree's vectors anew takes longer than filling them, so
// such trees are kept too, but weakly: they stay only as long as garbage would. Any goroutine may use it.
type treePool[T any] struct {
	small sync.Pool
	// count is the length of large.
	count atomic.Int32
	mu    sync.Mutex
	large []weak.Pointer[T]
}

// get returns a tree, or nil.
func (p *treePool[T]) get() (tree *T) {
	if p.count.Load() > 0 {
		p.mu.Lock()
		for n := len(p.large); n > 0 && tree == nil; n-- {
			tree, p.large = p.large[n-1].Value(), p.large[:n-1]
		}
		p.count.Store(int32(len(p.large)))
		p.mu.Unlock()
	}
	if tree == nil {
		tree, _ = p.small.Get().(*T)
	}
	return tree
}

// put offers a tree with its meter.
func (p *treePool[T]) put(tree *T, m *meter) {
	switch {
	case m.held <= min(smallTreeBytes, m.limit):
		p.small.Put(tree)
	case m.held <= m.limit/largeTreeShare:
		p.mu.Lock()
		defer p.mu.Unlock()
		if len(p.large) < mostLargeTrees {
			p.large = append(p.large, weak.Make(tree))
			p.count.Store(int32(len(p.large)))
		}
	}
}
