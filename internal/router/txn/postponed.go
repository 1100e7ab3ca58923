package txn

import (
	"sync"

	"shoal/internal/storage/command"
	"shoal/internal/values/topology"
)

// postponed remembers the stamps to which verdicts have put commits off, so that few of a node's
// readers ask the Judge. What it holds stays true, and it may forget. The zero value is empty.
type postponed struct {
	mutex sync.Mutex
	until map[command.CommitID]topology.Stamp
}

func (p *postponed) note(commit command.CommitID, until topology.Stamp) {
	const most = 4096
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.until == nil || len(p.until) >= most {
		p.until = map[command.CommitID]topology.Stamp{}
	}
	p.until[commit] = max(p.until[commit], until)
}

// past reports whether a commit is known not to take effect by a stamp.
func (p *postponed) past(commit command.CommitID, stamp topology.Stamp) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.until[commit] > stamp
}
