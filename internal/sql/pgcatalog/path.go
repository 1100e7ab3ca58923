package pgcatalog

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"shoal/internal/values/sqlstate"
)

// SearchPath is the effect of a search_path: those of its schemas that exist, in order. Two that act alike are equal.
// The zero value is the default, which has only public. No user has a schema, so "$user" stands for none.
type SearchPath struct {
	// schemas has a space after each name. It is used only if custom is set.
	schemas string
	custom  bool
}

// pathItem matches a quoted or a bare name, and the comma or the end after it.
var pathItem = regexp.MustCompile(`^\s*(?:"((?:[^"]|"")*)"|([^\s,"][^\s,]*))\s*(,|$)`)

// ParseSearchPath reads the value of search_path.
func ParseSearchPath(value string) (SearchPath, error) {
	var schemas string
	for more := strings.TrimSpace(value) != ""; more; {
		item := pathItem.FindStringSubmatch(value)
		if item == nil {
			return SearchPath{}, errors.New("it must be names with commas between them")
		}
		if name := item[1] + strings.ToLower(item[2]); IsSchema(name) && !slices.Contains(strings.Fields(schemas), name) {
			schemas += name + " "
		}
		value, more = value[len(item[0]):], item[3] != ""
	}
	if schemas == PublicSchema+" " {
		return SearchPath{}, nil
	}
	return SearchPath{schemas, true}, nil
}

// Listed returns the schemas that the path names. A new table goes to the first.
func (p SearchPath) Listed() []string {
	if !p.custom {
		return []string{PublicSchema}
	}
	return strings.Fields(p.schemas)
}

// Searched returns the schemas in which a name is looked for. Unless it is listed, pg_catalog comes first.
func (p SearchPath) Searched() []string {
	listed := p.Listed()
	if slices.Contains(listed, SystemSchema) {
		return listed
	}
	return append([]string{SystemSchema}, listed...)
}

// Reaches reports whether a function's argument can stand for a table: it has a schema, or else the path has public.
func (p SearchPath) Reaches(written string) bool {
	names, _ := SplitIdentifier(written)
	return len(names) > 1 || slices.Contains(p.Listed(), PublicSchema)
}

// IsSchema reports whether a schema exists.
func IsSchema(name string) bool { return schemaOIDs[name] != 0 }

// ErrNoSchema is the error for one that does not.
func ErrNoSchema(name string) *sqlstate.Error {
	return sqlstate.Errorf(pgerrcode.InvalidSchemaName, "schema %q does not exist", name)
}

// IsDatabase reports whether a name stands for the cluster's database for every user. Tools connect to postgres to list the others.
func IsDatabase(name string) bool { return name == Database || name == "postgres" }

// CheckDatabase refuses a dotted name of a relation or a function that starts with another database.
func CheckDatabase(names ...string) *sqlstate.Error {
	const parts = 3
	switch {
	case len(names) > parts:
		return sqlstate.Errorf(pgerrcode.SyntaxError, "improper qualified name (too many dotted names): %s", strings.Join(names, "."))
	case len(names) == parts && names[0] != "" && !IsDatabase(names[0]):
		return sqlstate.Errorf(pgerrcode.FeatureNotSupported, "cross-database references are not implemented: %s", strings.Join(names, "."))
	}
	return nil
}
