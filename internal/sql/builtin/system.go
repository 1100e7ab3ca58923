package builtin

import (
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// Signaler is a Session that can stop another's statement or, with terminate, that session.
type Signaler interface {
	Signal(pid uint32, terminate bool) (found bool, err error)
}

// Statistics is the Session of a statement that can reset pg_stat_statements.
type Statistics interface {
	ResetStatistics() error
}

// needingSession marks d as using Env.Session.
func (d *definition) needingSession(volatility Volatility) *definition {
	d.NeedsSession, d.Volatility = true, volatility
	return d
}

// ofOwnSession is needingSession for a function that has to do with nothing but the caller's session.
func (d *definition) ofOwnSession(volatility Volatility) *definition {
	d.OnlyOwnSession = true
	return d.needingSession(volatility)
}

// constant defines a function that always has one result, unless it is given NULL.
func constant(declaration string, result types.Value) *definition {
	return rowwise(declaration, func(*Env, []types.Value) (types.Value, error) { return result, nil })
}

func sessionFunctions() []*definition {
	user := env0("current_user() name", func(env *Env) string { return env.Session.User() }).ofOwnSession(Stable)
	database := constant("current_database() name", types.NewText(pgcatalog.Database))
	return []*definition{
		user, user.alias("session_user"), user.alias("current_role"), user.alias("user"), database, database.alias("current_catalog"),
		env0("current_schema() name", func(env *Env) types.Value {
			if listed := env.Session.SearchPath().Listed(); len(listed) > 0 {
				return types.NewText(listed[0])
			}
			return types.Null()
		}).ofOwnSession(Stable),
		env1("current_schemas(bool) _name", func(env *Env, withImplicit bool) (types.Value, error) {
			if withImplicit {
				return types.NewTextArray(env.Session.SearchPath().Searched()), nil
			}
			return types.NewTextArray(env.Session.SearchPath().Listed()), nil
		}).ofOwnSession(Stable),
		env0("version() text", func(env *Env) string {
			version, _ := env.Session.Setting("server_version")
			return fmt.Sprintf("PostgreSQL %s, served by Shoal on %s-%s", version, runtime.GOARCH, runtime.GOOS)
		}).ofOwnSession(Stable),
		env2("current_setting(text, bool=f) text", func(env *Env, name string, missingOK bool) (types.Value, error) {
			value, ok := env.Session.Setting(asciiLetters.lower(name))
			if !ok && !missingOK {
				return types.Null(), sqlstate.Errorf(pgerrcode.UndefinedObject, `unrecognized configuration parameter "%s"`, name)
			}
			return optional(types.NewText(value), ok), nil
		}).needingSession(Stable),
		env3("set_config(text, text, bool) text", func(env *Env, name, value string, local bool) (string, error) {
			err := env.Session.SetSetting(asciiLetters.lower(name), value, local)
			value, _ = env.Session.Setting(asciiLetters.lower(name))
			return value, err
		}).ofOwnSession(Volatile),
		env0("pg_backend_pid() int4", func(env *Env) int64 { return int64(int32(env.Session.ProcessID())) }).ofOwnSession(Stable),
		env1("pg_cancel_backend(int4) bool", func(env *Env, pid int64) (bool, error) {
			return env.Session.(Signaler).Signal(uint32(pid), false)
		}).needingSession(Volatile),
		env1("pg_terminate_backend(int4, int8=0) bool", func(env *Env, pid int64) (bool, error) {
			return env.Session.(Signaler).Signal(uint32(pid), true)
		}).needingSession(Volatile),
		tryEnv0("pg_stat_statements_reset() void", func(env *Env) (string, error) {
			return "", env.Session.(Statistics).ResetStatistics()
		}).needingSession(Volatile),
		env0("clock_timestamp() timestamptz", func(env *Env) int64 { return env.Session.Clock() }).ofOwnSession(Volatile),
		env1("pg_sleep(float8) void", func(env *Env, seconds float64) (string, error) {
			const longest = 1e9
			return "", env.Session.Sleep(time.Duration(max(min(seconds, longest), 0) * float64(time.Second)))
		}).ofOwnSession(Volatile),
		constant("pg_is_in_recovery() bool", types.NewBool(false)),
		constant("pg_my_temp_schema() oid", types.NewInt(0)),
		constant("pg_client_encoding() name", types.NewText("UTF8")),
		pure1("pg_encoding_to_char(int4) name", func(encoding int64) string { return map[int64]string{0: "SQL_ASCII", 6: "UTF8"}[encoding] }),
		pure1("pg_size_pretty(int8) text", prettySize),
		try1("pg_size_pretty(numeric) text", prettyNumericSize),
		// ALTER SYSTEM takes effect by itself.
		constant("pg_reload_conf() bool", types.NewBool(true)),
	}
}

// prettyLimit is the size from which the next unit is used.
const prettyLimit = 10 << 10

func prettyNumericSize(size types.Decimal) (string, error) {
	if size.Abs().Compare(whole(prettyLimit)) < 0 {
		return size.String() + " bytes", nil
	}
	truncated, err := size.Round(0, types.TowardsZero)
	if err != nil {
		return "", err
	}
	bytes, err := truncated.Int(types.Int8)
	return prettySize(bytes), err
}

func prettySize(size int64) string {
	if -prettyLimit < size && size < prettyLimit {
		return fmt.Sprintf("%d bytes", size)
	}
	// The size is kept in halves of the unit, to round it at the end.
	halves, units := size/512, []string{"kB", "MB", "GB", "TB", "PB"}
	for max(halves, -halves) >= 2*prettyLimit-1 && len(units) > 1 {
		halves, units = halves/1024, units[1:]
	}
	return fmt.Sprintf("%d %s", halves/2+halves%2, units[0])
}

// catalogObjects returns the objects of the session's catalog.
func (e *Env) catalogObjects() *pgcatalog.Objects {
	if !e.objects.Describes(e.Session) {
		e.objects = pgcatalog.NewObjects(e.Session)
	}
	return e.objects
}

// describing defines a function that describes the object whose OID comes first.
func describing(declaration string, describe func(*pgcatalog.Objects, int64) types.Value) *definition {
	return rowwise(declaration, func(env *Env, args []types.Value) (types.Value, error) {
		return describe(env.catalogObjects(), args[0].Int()), nil
	}).needingSession(Stable)
}

func catalogFunctions() []*definition {
	all := []*definition{
		describing("pg_table_is_visible(oid) bool", (*pgcatalog.Objects).IsVisible),
		describing("pg_get_userbyid(oid) name", (*pgcatalog.Objects).UserName),
		describing("pg_get_viewdef(oid, bool=f) text", (*pgcatalog.Objects).ViewDefinition),
		describing("pg_get_constraintdef(oid, bool=f) text", (*pgcatalog.Objects).ConstraintDefinition),
		env2("pg_get_indexdef(oid, int4=0, bool=f) text", func(env *Env, oid, column int64) (types.Value, error) {
			return env.catalogObjects().IndexDefinition(oid, column), nil
		}).needingSession(Stable),
		env1("pg_get_viewdef(text, bool=f) text", func(env *Env, name string) (types.Value, error) {
			oid, err := env.catalogObjects().ID(types.Regclass, name)
			return env.catalogObjects().ViewDefinition(oid), err
		}).needingSession(Stable),
		describing("obj_description(oid, name=) text", func(o *pgcatalog.Objects, oid int64) types.Value { return o.Comment(oid, 0) }),
		env2("col_description(oid, int4) text", func(env *Env, oid, column int64) (types.Value, error) {
			return env.catalogObjects().Comment(oid, column), nil
		}).needingSession(Stable),
		// The catalog holds expressions as SQL already.
		pure1("pg_get_expr(text, oid, bool=f) text", same[types.Value]),
		pure2("format_type(oid, int4) text", func(oid int64, modifier types.Value) string {
			if modifier.IsNull() {
				modifier = types.NewInt(pgcatalog.NoModifier)
			}
			return pgcatalog.FormatType(types.Type(oid), modifier.Int())
		}).strictIn(0),
		pure1("pg_type_is_visible(oid) bool", func(oid int64) types.Value { return optional(types.NewBool(true), types.Type(oid).Valid()) }),
		constant("pg_relation_is_publishable(regclass) bool", types.NewBool(false)),
		// pgJDBC lists a key's columns with this. Each result is the pair (x, n) of an
		// element and its position.
		setOf("_pg_expandarray(_int2) _int4", func(_ *Env, args []types.Value, emit func(types.Value) error) (err error) {
			for i, elems := 0, args[0].Elements(); i < len(elems) && err == nil; i++ {
				err = emit(types.NewArray([]types.Value{elems[i], types.NewInt(int64(i) + 1)}))
			}
			return err
		}),
		pure1(FieldPrefix+"x(_int4) int4", func(pair types.Value) types.Value { return element(pair, 1) }),
		pure1(FieldPrefix+"n(_int4) int4", func(pair types.Value) types.Value { return element(pair, 2) }),
		constant("pg_collation_is_visible(oid) bool", types.NewBool(true)),
		// No table is a partition.
		setOf("pg_partition_ancestors(regclass) relid regclass", func(*Env, []types.Value, func(types.Value) error) error { return nil }),
		constant("pg_is_other_temp_schema(oid) bool", types.NewBool(false)),
	}
	// These describe things that Shoal does not have, or sizes that only shoal.ranges knows.
	for _, declaration := range []string{
		"shobj_description(oid, name) text",
		"pg_function_is_visible(oid) bool", "pg_get_function_result(oid) text", "pg_get_function_arguments(oid) text",
		"pg_get_ruledef(oid, bool=f) text", "pg_get_triggerdef(oid, bool=f) text", "pg_get_statisticsobjdef_columns(oid) text",
		"pg_get_partkeydef(oid) text",
		"pg_table_size(regclass) int8", "pg_relation_size(regclass) int8", "pg_total_relation_size(regclass) int8", "pg_database_size(name) int8",
	} {
		all = append(all, constant(declaration, types.Null()))
	}
	// These stay out of fragments.
	for _, declaration := range []string{"pg_tablespace_location(oid) text", "pg_tablespace_size(oid) int8"} {
		all = append(all, constant(declaration, types.Null()).needingSession(Stable))
	}
	for _, reference := range []types.Type{types.Regclass, types.Regtype, types.Regnamespace} {
		all = append(all, env1(typed("to_%s(text) %[1]s", reference), func(env *Env, name string) (types.Value, error) {
			oid, err := env.catalogObjects().ID(reference, name)
			return optional(types.NewText(env.catalogObjects().Name(reference, oid)), err == nil), nil
		}).needingSession(Stable))
	}
	for _, object := range []string{"text", "oid"} {
		signature := "_privilege(" + object + ", text) bool"
		all = append(all, env2("has_table"+signature, hasTablePrivilege).needingSession(Stable),
			env3("has_table_privilege(name, "+object+", text) bool", userHasTablePrivilege).needingSession(Stable),
			env2("has_schema"+signature, hasPrivilege).needingSession(Stable), env2("has_database"+signature, hasPrivilege).needingSession(Stable))
	}
	return all
}

// castReference converts to or from a type such as regclass.
func castReference(f *Function) {
	from, to := f.Args[0], f.Result
	usesCatalog := from == types.Regclass || to == types.Regclass
	if usesCatalog {
		f.Volatility, f.NeedsSession = Stable, true
	}
	objects := func(env *Env) *pgcatalog.Objects {
		if usesCatalog {
			return env.catalogObjects()
		}
		return new(pgcatalog.Objects)
	}
	lift1(f, func(env *Env, v types.Value) (types.Value, error) {
		switch {
		case from.Kind() == types.KindInt:
			return types.NewText(objects(env).Name(to, v.Int())), nil
		case to.Kind() == types.KindInt:
			oid, err := objects(env).ID(from, v.Text())
			return types.NewInt(oid), err
		case to == types.Regproc:
			return types.NewText(strings.TrimPrefix(v.Text(), pgcatalog.SystemSchema+".")), nil
		}
		oid, err := objects(env).ID(to, v.Text())
		return types.NewText(objects(env).Name(to, oid)), err
	})
}
