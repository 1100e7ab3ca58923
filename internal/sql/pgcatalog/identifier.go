package pgcatalog

import (
	"regexp"
	"strings"

	pgquery "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

var (
	plainIdentifier = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)
	// identifierPart matches a quoted or a bare name, and the dot or the end after it.
	identifierPart = regexp.MustCompile(`^\s*(?:"((?:[^"]|"")+)"|([A-Za-z_[:^ascii:]][\w$[:^ascii:]]*))\s*(\.|$)`)
	capitals       = regexp.MustCompile(`[A-Z]+`)
)

// QuoteIdentifier returns a name as SQL must write it, in quotes only if it needs them.
func QuoteIdentifier(name string) string {
	if plainIdentifier.MatchString(name) {
		scanned, err := pgquery.Scan(name)
		if err == nil && scanned.GetTokens()[0].GetKeywordKind() <= pgquery.KeywordKind_UNRESERVED_KEYWORD {
			return name
		}
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// FindRelation returns the name in the schema public that a function's argument has, as it is stored or as SQL writes it, or "".
func FindRelation(c *catalog.Catalog, name string) string {
	if c.Tables[name] != nil || c.Views[name] != nil {
		return name
	}
	names, ok := SplitIdentifier(name)
	if !ok || len(names) > 2 || len(names) == 2 && names[0] != PublicSchema {
		return ""
	}
	return names[len(names)-1]
}

// FindTable is FindRelation for a table. It returns nil for anything else.
func FindTable(c *catalog.Catalog, name string) *catalog.Table {
	return c.Tables[FindRelation(c, name)]
}

// maxNameBytes bounds a dotted name, as splitting one cannot be interrupted.
const maxNameBytes = 64 << 10

// CheckName refuses a name that is too long to be split.
func CheckName(qualified string) error {
	if len(qualified) > maxNameBytes {
		return sqlstate.Errorf(sqlstate.PastLimit, "a name can have at most %d KiB", maxNameBytes>>10)
	}
	return nil
}

// SplitIdentifier returns the names in a dotted name such as public."My table".
func SplitIdentifier(qualified string) (names []string, ok bool) {
	if CheckName(qualified) != nil {
		return nil, false
	}
	for {
		part := identifierPart.FindStringSubmatch(qualified)
		if part == nil {
			return nil, false
		}
		names = append(names, strings.ReplaceAll(part[1], `""`, `"`)+capitals.ReplaceAllStringFunc(part[2], strings.ToLower))
		if part[3] == "" {
			return names, true
		}
		qualified = qualified[len(part[0]):]
	}
}
