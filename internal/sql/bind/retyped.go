package bind

import (
	"shoal/internal/sql/parse"
	"shoal/internal/values/catalog"
	"shoal/internal/values/types"
)

// A default and a check are kept as text, in which a string takes the type of the column that it meets.
// When that column gets another type, the string is given a cast to the one that it was first read as.

const expressionHead = "SELECT "

// RetypedDefault returns the text of a column's default for when the column has another type.
func RetypedDefault(c catalog.Column, next types.Type) (string, error) {
	if c.Default == "" || c.Sequence != nil {
		return c.Default, nil
	}
	as := func(t types.Type) map[int32]types.Type {
		c.Type = t
		return stringTypes(nil, func(b *binder) { b.defaultValue(c) })
	}
	return withFirstTypes(c.Default, as(c.Type), as(next))
}

// RetypedCheck returns the text of one of a table's checks for a later version of the table.
func RetypedCheck(c *catalog.Catalog, check catalog.Check, table, next *catalog.Table) (string, error) {
	in := func(t *catalog.Table) map[int32]types.Type {
		return stringTypes(c, func(b *binder) { b.storedCheck(check, t, b.newColumns(t.Columns)) })
	}
	return withFirstTypes(check.Condition, in(table), in(next))
}

// stringTypes returns the types that some binding reads strings as, by their offsets, as far as it gets.
func stringTypes(c *catalog.Catalog, bind func(*binder)) map[int32]types.Type {
	b, found := newBinder(c, &parse.Statement{}), map[int32]types.Type{}
	b.onString = func(at int32, _ string, t types.Type) { found[at] = t }
	_ = func() (err error) {
		defer catch(&err)
		bind(b)
		return nil
	}()
	return found
}

func withFirstTypes(expression string, first, next map[int32]types.Type) (string, error) {
	casts := map[int32]string{}
	for at, t := range first {
		if !Comparable(t, next[at]) {
			casts[at] = t.Spelled(nil)
		}
	}
	if len(casts) == 0 {
		return expression, nil
	}
	text, err := parse.WithCasts(expressionHead+expression, casts)
	if err != nil {
		return "", err
	}
	return text[len(expressionHead):], nil
}
