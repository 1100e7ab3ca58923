package console

import (
	"crypto/rand"
	"slices"
	"sync"
)

// maxTickets is how many unspent ones a user or token keeps.
const maxTickets = 32

// Tickets lets a text of the SQL box run at most once. A browser sends a request again, unasked, if its connection
// ends with no reply. A ticket is good only at the process that issued it, so no other node runs the repeat either.
type Tickets struct {
	mu      sync.Mutex
	unspent map[string][]string
}

// Issue returns a ticket for the user or token of a name.
func (t *Tickets) Issue(name string) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.unspent == nil {
		t.unspent = map[string][]string{}
	}
	ticket := rand.Text()
	own := append(t.unspent[name], ticket)
	t.unspent[name] = own[max(len(own)-maxTickets, 0):]
	return ticket
}

// Spend reports whether a ticket was good, which it then is no more.
func (t *Tickets) Spend(name, ticket string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.unspent[name], ticket)
	if i >= 0 {
		t.unspent[name] = slices.Delete(t.unspent[name], i, i+1)
	}
	return i >= 0
}
