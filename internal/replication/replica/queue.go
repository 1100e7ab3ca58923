package replica

import "time"

// largeWriteBytes is the size from which a write gives way to smaller ones. A gateway's readings of
// a second or two are under it, and the pieces of a backlog over it.
const largeWriteBytes = 16 << 10

// writeQueue holds the writes that a leader has yet to propose, each kind in order. Writers have one
// command for a key in flight at a time, so the order between the kinds is free.
type writeQueue struct {
	small, large []proposal
	// bytes counts each write as at least one.
	bytes int
}

func (q *writeQueue) add(p proposal) {
	q.bytes += len(p.command) + 1
	if len(p.command) < largeWriteBytes {
		q.small = append(q.small, p)
	} else {
		q.large = append(q.large, p)
	}
}

// take removes the first of q.small or q.large.
func (q *writeQueue) take(from *[]proposal) proposal {
	p := (*from)[0]
	(*from)[0], *from = proposal{}, (*from)[1:]
	q.bytes -= len(p.command) + 1
	return p
}

// takeLate removes the writes whose deadline has come.
func (q *writeQueue) takeLate(now time.Duration) (late []proposal) {
	for _, from := range [...]*[]proposal{&q.small, &q.large} {
		for len(*from) > 0 && now >= (*from)[0].deadline {
			late = append(late, q.take(from))
		}
	}
	return late
}
