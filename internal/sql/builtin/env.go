package builtin

import (
	"time"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/types"
	"shoal/internal/values/wire"
)

// Env is what functions know besides their arguments. The zero Env is in UTC.
type Env struct {
	// Now is when the transaction began, and StatementStart when the statement did,
	// in Unix microseconds of cluster time.
	Now, StatementStart int64
	Zone                *types.Zone
	// Session is nil at replicas.
	Session Session
	// Meter may be nil.
	Meter Meter

	// steps is the work since the last report to Meter, and made the bytes that the current Function.Apply has made.
	steps, made int
	// row is scratch space for Function.Apply.
	row []types.Value
	// These hold what functions made of their arguments lately.
	patterns        memo[patternKey, *matcher]
	zones           memo[string, *types.Zone]
	templates       memo[string, []templatePiece]
	numberTemplates memo[string, numberTemplate]
	objects         *pgcatalog.Objects
	// patternSteps adds up the sizes of patterns.
	patternSteps int
}

type patternKey struct {
	pattern, flags string
	// located says that it matters where a match ends.
	located bool
	// continued asks for the pattern as a group after any one character, which is there for anchors to see.
	continued bool
	letters   alphabet
}

// memo remembers a few results of a costly function.
type memo[K comparable, V any] map[K]V

const memoSize = 32

func (m *memo[K, V]) get(key K, compute func(K) (V, error)) (V, error) {
	if value, ok := (*m)[key]; ok {
		return value, nil
	}
	value, err := compute(key)
	if err != nil {
		return value, err
	}
	if *m == nil || len(*m) == memoSize {
		*m = memo[K, V]{}
	}
	(*m)[key] = value
	return value, nil
}

// zoneNamed returns the zone that a function's argument names.
func (e *Env) zoneNamed(name string) (*types.Zone, error) {
	return e.zones.get(name, types.LoadZoneOrAbbreviation)
}

// zoneOf returns the zone on whose wall clock a value of type t is read.
func (e *Env) zoneOf(t types.Type) *types.Zone {
	if t == types.Timestamptz {
		return e.Zone
	}
	return nil
}

// Session is the connection that a statement came from.
type Session interface {
	pgcatalog.Session
	Sequences
	// Setting returns what SHOW would. The name is in lower case.
	Setting(name string) (value string, ok bool)
	// SetSetting does what SET, or SET LOCAL, would.
	SetSetting(name, value string, local bool) error
	// ProcessID returns the number that the client was given for cancel requests.
	ProcessID() uint32
	// Clock returns cluster time in Unix microseconds.
	Clock() int64
	// Sleep waits, and fails if the statement is canceled first.
	Sleep(d time.Duration) error
}

// Append appends what a replica needs of e.
func (e *Env) Append(dst []byte) []byte {
	dst = wire.AppendInt(wire.AppendInt(dst, e.Now), e.StatementStart-e.Now)
	return wire.AppendBytes(dst, e.Zone.Name())
}

// Follow sets e to what Append would write of another.
func (e *Env) Follow(other *Env) {
	e.Now, e.StatementStart, e.Zone = other.Now, other.StatementStart, other.Zone
}

// Read sets e to what Append wrote.
func (e *Env) Read(r *wire.Reader) (err error) {
	e.Now = r.Int()
	e.StatementStart = e.Now + r.Int()
	zone := r.Bytes()
	if r.Err() != nil {
		return r.Err()
	}
	if string(zone) != e.Zone.Name() {
		e.Zone, err = types.LoadZone(string(zone))
	}
	return err
}
