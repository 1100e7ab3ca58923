package builtin

import (
	"crypto/rand"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/types"
)

// idFunctions returns the functions that make keys for new rows.
func idFunctions() []*definition {
	random := env0("gen_random_uuid() uuid", randomUUID)
	random.Volatility = Volatile
	return []*definition{
		random, random.alias("uuid_generate_v4"), random.alias("uuidv4"),
		env1("nextval(regclass) int8", func(env *Env, name string) (int64, error) { return env.Session.NextValue(name) }).needingSession(Volatile),
		env1("currval(regclass) int8", func(env *Env, name string) (int64, error) { return env.Session.CurrentValue(name) }).needingSession(Volatile),
		rowwise("lastval() int8", func(env *Env, _ []types.Value) (types.Value, error) {
			n, err := env.Session.CurrentValue("")
			return types.NewInt(n), err
		}).needingSession(Volatile),
		env3("setval(regclass, int8, bool=t) int8", func(env *Env, name string, n int64, used bool) (int64, error) {
			return n, env.Session.SetValue(name, n, used)
		}).needingSession(Volatile),
		env2("pg_get_serial_sequence(text, text) text", serialSequence).needingSession(Stable),
	}
}

// Sequences is a session's use of sequences. Each is named as a regclass is.
type Sequences interface {
	NextValue(sequence string) (int64, error)
	// CurrentValue returns the last value that the session took, of any sequence if the name is empty.
	CurrentValue(sequence string) (int64, error)
	// SetValue makes n the next value, or the last one if used is set.
	SetValue(sequence string, n int64, used bool) error
}

func serialSequence(env *Env, tableName, column string) (types.Value, error) {
	names, _ := pgcatalog.SplitIdentifier(tableName)
	if _, err := env.catalogObjects().ID(types.Regclass, tableName); err != nil || names == nil {
		return types.Null(), err
	}
	if table := env.Session.Catalog().Tables[names[len(names)-1]]; table != nil {
		for _, c := range table.Columns {
			if c.Name == column && c.Sequence != nil {
				return types.NewText(pgcatalog.PublicSchema + "." + pgcatalog.QuoteIdentifier(c.Sequence.Name)), nil
			}
		}
	}
	return types.Null(), nil
}

// randomUUID returns one of version 4, as RFC 9562 defines it.
func randomUUID(*Env) types.Value {
	var data [types.UUIDBytes]byte
	rand.Read(data[:])
	data[6], data[8] = data[6]&0x0f|0x40, data[8]&0x3f|0x80
	return types.NewUUID(data)
}
