// Package settings checks and shows the parameters of SET and ALTER SYSTEM.
//
// A value is accepted only if Shoal then behaves as PostgreSQL would with it.
// Values are immutable, so a transaction undoes its changes by keeping a pointer.
package settings

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// The parameters that sessions act on by name.
const (
	TransactionIsolation = "transaction_isolation"
	TransactionReadOnly  = "transaction_read_only"
)

// The isolation levels that differ from the default.
const (
	RepeatableRead = "repeatable read"
	Serializable   = "serializable"
)

const (
	maxCustom     = 100
	maxValueBytes = 8 << 10
)

// Values is a session's parameters. The fields hold those that statements need,
// already parsed.
type Values struct {
	Zone        *types.Zone
	Path        pgcatalog.SearchPath
	Application string
	OwnTimeouts catalog.TimeoutSettings
	// Isolation and ReadOnly are the current transaction's.
	Isolation string
	ReadOnly  bool
	// HidesNotices and HidesWarnings follow client_min_messages.
	HidesNotices, HidesWarnings bool

	// changed holds the values that are not defaults, by lower-case name.
	changed map[string]string
	// inherited belongs to the session, which keeps it up to date.
	inherited *catalog.Timeouts
}

// Defaults returns the parameters that a session starts from.
func Defaults(user string, isAdmin bool, inherited *catalog.Timeouts) *Values {
	return &Values{Isolation: readCommitted, inherited: inherited, changed: map[string]string{"session_authorization": user, "is_superuser": onOff(isAdmin)}}
}

// Get returns a parameter's value. The name is in lower case.
func (v *Values) Get(name string) (value string, ok bool) {
	switch name {
	case statementTimeout:
		return formatDuration(v.Timeouts().Statement), true
	case idleTimeout:
		return formatDuration(v.Timeouts().IdleInTransaction), true
	}
	return v.Stored(name)
}

// Stored is Get, except that a timeout which is inherited stays so if With is given the value.
func (v *Values) Stored(name string) (value string, ok bool) {
	switch name {
	case TransactionIsolation:
		return v.Isolation, true
	case TransactionReadOnly:
		return onOff(v.ReadOnly), true
	}
	value, ok = v.changed[name]
	if ok {
		return value, true
	}
	p, ok := parameters[name]
	return p.initial, ok
}

// All yields every parameter's name and value, in order.
func (v *Values) All() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for _, name := range slices.Sorted(maps.Keys(parameters)) {
			if value, _ := v.Get(name); !yield(Spelling(name), value) {
				return
			}
		}
	}
}

// Report passes on the parameters that clients are told of, if they differ from
// those in previous, which may be nil.
func (v *Values) Report(previous *Values, report func(name, value string)) {
	for name, p := range parameters {
		if !p.reported {
			continue
		}
		value, _ := v.Get(name)
		if previous != nil {
			if old, _ := previous.Get(name); old == value {
				continue
			}
		}
		report(Spelling(name), value)
	}
}

// With returns the values with one of them changed. The name is in lower case.
func (v *Values) With(name, value string) (*Values, error) {
	next := *v
	next.changed = maps.Clone(v.changed)
	p, known := parameters[name]
	switch {
	case max(len(name), len(value)) > maxValueBytes || len(v.changed) > len(parameters)+maxCustom:
		return nil, sqlstate.Errorf(sqlstate.PastLimit, "a session can have %d custom parameters, of up to %d bytes", maxCustom, maxValueBytes)
	case strings.HasPrefix(name, ClusterPrefix):
		err := sqlstate.Errorf(pgerrcode.CantChangeRuntimeParam, "parameter %q cannot be changed in a session", name)
		err.Hint = "Use ALTER SYSTEM SET."
		return nil, err
	case !known && !strings.Contains(name, "."):
		return nil, ErrUnknown(name)
	case known && p.set == nil:
		return nil, sqlstate.Errorf(pgerrcode.CantChangeRuntimeParam, "parameter %q cannot be changed", name)
	case known:
		var err error
		if value, err = p.set(&next, value); err != nil {
			return nil, explain(name, err)
		}
	}
	next.changed[strings.Clone(name)] = strings.Clone(value)
	return &next, nil
}

// explain adds a parameter's name to the reason why a value was refused.
func explain(name string, reason error) error {
	err := *sqlstate.From(reason)
	if err.Code != sqlstate.Unsupported {
		err.Code = pgerrcode.InvalidParameterValue
	}
	err.Message = `invalid value for parameter "` + Spelling(name) + `": ` + err.Message
	return &err
}

// ErrUnknown returns the error for a name that is no parameter's.
func ErrUnknown(name string) error {
	return sqlstate.Errorf(pgerrcode.UndefinedObject, "unrecognized configuration parameter %q", name)
}

// Spelling returns a lower-case name as PostgreSQL writes it.
func Spelling(name string) string {
	for _, spelled := range []string{"TimeZone", "DateStyle", "IntervalStyle"} {
		if strings.EqualFold(name, spelled) {
			return spelled
		}
	}
	return name
}

// offsetText returns the interval of SET TIME ZONE in words that need no fields: INTERVAL '2' HOUR is not '2'.
func offsetText(cast *pg.TypeCast) string {
	text, modifiers := parse.Word(cast.Arg), cast.TypeName.GetTypmods()
	if len(modifiers) != 1 {
		return text
	}
	coarsest, finest := types.IntervalFields(int64(modifiers[0].GetAConst().GetIval().GetIval()))
	offset, err := types.ParseInterval(text, coarsest, finest)
	if err != nil || offset.Months != 0 || offset.Days != 0 {
		return text
	}
	if finest == types.Hours {
		return fmt.Sprintf("%d hours", offset.Micros/types.Hour)
	}
	return fmt.Sprintf("%d minutes", offset.Micros/types.Minute)
}

// Text returns the value that SET gives a parameter.
func Text(node *pg.VariableSetStmt) string {
	words := make([]string, len(node.Args))
	for i, arg := range node.Args {
		words[i] = parse.Word(arg)
		if arg.GetTypeCast() != nil {
			words[i] = zoneInterval + offsetText(arg.GetTypeCast())
		}
		if node.Name == "search_path" && strings.Trim(words[i], "abcdefghijklmnopqrstuvwxyz0123456789_") != "" {
			words[i] = `"` + strings.ReplaceAll(words[i], `"`, `""`) + `"`
		}
	}
	return strings.Join(words, ", ")
}
