package exec

import (
	"reflect"
	"strings"

	"shoal/internal/storage/prefetch"
	"shoal/internal/values/types"
)

// warmer loads a tree into the processor's cache before it runs. A tree is some hundreds of small objects, and the
// node's other work has displaced most of them since its last run. They would otherwise be missed one after another.
type warmer struct {
	runs  uint
	graph prefetch.Graph
}

func (w *warmer) warm(tree any) {
	// Listing the objects takes as long as several runs. By the second time, the vectors have stopped growing.
	const firstListing, secondListing = 64, 4096
	if w.runs++; w.runs == firstListing || w.runs == secondListing {
		w.graph = prefetch.NewGraph(tree, isOfOneTree)
	}
	w.graph.Prefetch()
}

// isOfOneTree reports whether no other goroutine changes the values of a type that a tree leads to.
func isOfOneTree(t reflect.Type) bool {
	switch t {
	case reflect.TypeFor[types.Vector]():
		return true
	case reflect.TypeFor[builtSide](), reflect.TypeFor[batchClasses](), reflect.TypeFor[Env](), reflect.TypeFor[Executor](), reflect.TypeFor[fragment]():
		return false
	}
	return strings.HasPrefix(t.PkgPath(), reflect.TypeFor[warmer]().PkgPath())
}
