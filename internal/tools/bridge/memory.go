package bridge

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"shoal/internal/sql/claims"
)

const (
	memoryFile = "labels"
	// mostAnswers bounds a memory, to about 100 MB. Each adds pausePerAnswer to the time between two files.
	mostAnswers, pausePerAnswer = 1 << 22, 20 * time.Microsecond
	// askAgainAfter is how long a cluster that keeps no claims is left alone.
	askAgainAfter = 10 * time.Second
)

// Memory holds what earlier messages have shown, as the hashes of a question and its answer. It outlasts the run.
// A note has the answer 0. Any other is a claim, which the cluster has too before any reading that rests on it is posted.
type Memory struct {
	answers map[uint64]uint64
	// unshared has the questions of the claims that the cluster is not known to have.
	unshared   map[uint64]bool
	hasChanged bool
	listedAt   time.Time
	// Overruled counts its claims for which the cluster had an earlier answer.
	Overruled int
	// noted lasts only for the run.
	noted notedDoubts
}

// NewMemory returns one that knows nothing.
func NewMemory() Memory { return Memory{answers: map[uint64]uint64{}, unshared: map[uint64]bool{}} }

// claim takes the first answer to a question, and reports whether a later one equals it. Once it is full, it takes none.
func (m *Memory) claim(question, answer uint64) bool {
	first, isKnown := m.answers[question]
	if isKnown || m.isFull() {
		return first == answer
	}
	m.answers[question], m.unshared[question], m.hasChanged = answer, true, true
	return true
}

func (m *Memory) isFull() bool { return len(m.answers) >= mostAnswers }

func (m *Memory) note(question uint64) {
	if !m.knows(question) && !m.isFull() {
		m.answers[question], m.hasChanged = 0, true
	}
}

func (m *Memory) knows(question uint64) bool {
	_, isKnown := m.answers[question]
	return isKnown
}

func (m *Memory) forget(question uint64) {
	if m.knows(question) {
		delete(m.answers, question)
		m.hasChanged = true
	}
}

// Recall reads what the last run knew. Its cluster may have been another, of which this one is the restored copy.
func (m *Memory) Recall(read func(file string, into any) bool) {
	read(memoryFile, &m.answers)
	for question, answer := range m.answers {
		if answer != 0 {
			m.unshared[question] = true
		}
	}
}

// Exchange takes the cluster's next claims, and returns some that it lacks. Of two for one question, the cluster's first stands.
func (m *Memory) Exchange(shared []claims.Claim) (lacking []claims.Claim) {
	for _, c := range shared {
		if first, isKnown := m.answers[c.Question()]; m.unshared[c.Question()] || !isKnown && !m.isFull() {
			if isKnown && first != c.Answer() {
				m.Overruled++
			}
			m.answers[c.Question()], m.hasChanged = c.Answer(), m.hasChanged || first != c.Answer()
			delete(m.unshared, c.Question())
		}
	}
	for question := range m.unshared {
		if lacking = append(lacking, claims.Claim{question, m.answers[question]}); len(lacking) == claims.Most {
			break
		}
	}
	return lacking
}

// ShareClaims brings a memory and the cluster's claims up to date with each other, through the memory's exchange.
// Once the cluster's have been read, it asks only if there are new ones.
func (p *Poster) ShareClaims(ctx context.Context, exchange func([]claims.Claim) []claims.Claim) error {
	if time.Since(p.claimsRefusedAt) < askAgainAfter {
		return nil
	}
	for lacking := exchange(nil); len(lacking) > 0 || !p.hasAllClaims; {
		body, _ := json.Marshal(claims.Page{Next: p.nextClaims, Claims: lacking})
		r, err := p.request(ctx, http.MethodPut, "/claims?table="+url.QueryEscape(p.table), body, false)
		if err != nil {
			return err
		} else if r.status != http.StatusOK {
			// It is yet to be upgraded, or a proxy passes only posts.
			if p.claimsRefusedAt.IsZero() {
				p.log.Warn("the cluster does not keep which device has which sensor, so only this command, and its --state-dir if it has one, knows", "error", r.err())
			}
			p.claimsRefusedAt = time.Now()
			return nil
		}
		var shared claims.Page
		if err := json.Unmarshal(r.text, &shared); err != nil {
			return fmt.Errorf("the cluster's claims cannot be read: %w", err)
		}
		p.hasAllClaims, p.nextClaims, lacking = shared.Next == p.nextClaims || p.hasAllClaims, shared.Next, exchange(shared.Claims)
	}
	return nil
}

// Files returns what is due to be written. The memory may be nil.
func (m *Memory) Files(isLast bool) map[string][]byte {
	if m == nil || !m.hasChanged || !isLast && time.Since(m.listedAt) < pausePerAnswer*time.Duration(len(m.answers)) {
		return nil
	}
	list, _ := json.Marshal(m.answers)
	m.hasChanged, m.listedAt = false, time.Now()
	return map[string][]byte{memoryFile: list}
}
