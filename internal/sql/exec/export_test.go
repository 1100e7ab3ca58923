package exec

// The bounds on what is remembered, and how much is.
const MaxFragments, MaxFragmentBytes, MaxOverlays = maxFragments, maxFragmentBytes, maxOverlays

func (e *Executor) Remember(encoded []byte) (fragments, bytes int, err error) {
	_, err = e.lookup(encoded)
	for key := range e.fragments {
		bytes += len(key)
	}
	return len(e.fragments), bytes, err
}

func (q *Query) Overlays() (count int) {
	for range q.overlaid.Range {
		count++
	}
	return count
}
