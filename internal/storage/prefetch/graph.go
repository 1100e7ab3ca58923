package prefetch

import (
	"reflect"
	"unsafe"
)

// Graph is the cache lines of some objects that point to each other, as they once were. It keeps none of them alive.
type Graph []uintptr

const (
	lineBytes = 64
	// A Graph has about mostLines. It has up to objectBytes and mostItems of an object or a list, and headBytes of a list of plain values.
	mostLines, objectBytes, mostItems, headBytes = 2048, 2048, 64, 128
)

// NewGraph lists what root leads to, through the structs that follow accepts. Nothing may change those meanwhile.
func NewGraph(root any, follow func(reflect.Type) bool) Graph {
	w := walker{follow: follow, lines: map[uintptr]bool{}, seen: map[object]bool{}}
	w.walk(reflect.ValueOf(root))
	return w.graph
}

// Prefetch starts to load all the lines.
func (g Graph) Prefetch() { addresses(g) }

type object struct {
	at unsafe.Pointer
	of reflect.Type
}

type walker struct {
	follow func(reflect.Type) bool
	graph  Graph
	lines  map[uintptr]bool
	seen   map[object]bool
}

func (w *walker) add(start, bytes uintptr) {
	for line := start &^ (lineBytes - 1); line < start+bytes; line += lineBytes {
		if !w.lines[line] {
			w.lines[line], w.graph = true, append(w.graph, line)
		}
	}
}

func (w *walker) walk(v reflect.Value) {
	if len(w.graph) >= mostLines {
		return
	}
	switch v.Kind() {
	case reflect.Interface:
		w.walk(v.Elem())
	case reflect.Pointer:
		if o := (object{v.UnsafePointer(), v.Type().Elem()}); o.at != nil && !w.seen[o] && w.follow(o.of) {
			w.seen[o] = true
			w.add(uintptr(o.at), min(o.of.Size(), objectBytes))
			w.walk(v.Elem())
		}
	case reflect.Struct:
		for i := 0; i < v.NumField() && w.follow(v.Type()); i++ {
			w.walk(v.Field(i))
		}
	case reflect.Slice:
		bytes := uintptr(v.Cap()) * v.Type().Elem().Size()
		if kind := v.Type().Elem().Kind(); kind != reflect.Pointer && kind != reflect.Interface && !w.follow(v.Type().Elem()) {
			w.add(v.Pointer(), min(bytes, headBytes))
			return
		}
		w.add(v.Pointer(), min(bytes, objectBytes))
		for i := range min(v.Len(), mostItems) {
			w.walk(v.Index(i))
		}
	default:
	}
}
