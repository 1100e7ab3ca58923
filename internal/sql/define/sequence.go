package define

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

var serialTypes = map[string]string{
	"smallserial": "int2", "serial2": "int2", "serial": "int4", "serial4": "int4", "bigserial": "int8", "serial8": "int8",
}

// serial returns the type that a column has, and its sequence if it was declared as a serial.
func serial(declared *pg.TypeName) (*pg.TypeName, *catalog.Sequence) {
	name := serialTypes[strings.Join(parse.Names(declared.Names), ".")]
	if name == "" || len(declared.ArrayBounds) > 0 {
		return declared, nil
	}
	return &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode(name)}, Location: declared.Location}, &catalog.Sequence{Start: 1, Increment: 1}
}

// identity returns the sequence of GENERATED ... AS IDENTITY.
func identity(node *pg.Constraint) (*catalog.Sequence, error) {
	s := &catalog.Sequence{Start: 1, Increment: 1, Identity: catalog.Identity(node.GeneratedWhen)}
	for _, item := range node.Options {
		option := item.GetDefElem()
		n, err := strconv.ParseInt(cmp.Or(option.Arg.GetFloat().GetFval(), fmt.Sprint(option.Arg.GetInteger().GetIval())), 10, 64)
		switch name := option.Defname; {
		case name == "start" && err == nil && n > 0:
			s.Start = n
		case name == "increment" && err == nil && n > 0:
			s.Increment = n
		case name == "cache", name == "cycle" && !option.Arg.GetBoolean().GetBoolval(), option.Arg == nil && strings.HasSuffix(name, "value"):
		default:
			return nil, sqlstate.NotSupported("an identity option other than CACHE and a positive START or INCREMENT (%s)", strings.ToUpper(name))
		}
	}
	return s, nil
}

// checkSequence fails if a column cannot have the sequence that it was given.
func checkSequence(c catalog.Column) error {
	switch {
	case c.Sequence == nil:
	case c.Default != "":
		return sqlstate.Errorf(pgerrcode.SyntaxError, "multiple default values specified for column %q", c.Name)
	case c.Type != types.Int2 && c.Type != types.Int4 && c.Type != types.Int8:
		return sqlstate.Errorf(pgerrcode.InvalidParameterValue, "identity column type must be smallint, integer, or bigint")
	}
	return nil
}

// cutSequenceNames returns the names that a new table's options give to sequences, by column, and its other options.
func (e *editor) cutSequenceNames(table *catalog.Table, options []*pg.Node) (names map[string]string, others []*pg.Node, _ error) {
	names = map[string]string{}
	for _, item := range options {
		option := item.GetDefElem()
		if option.Defnamespace != catalog.SequenceNameOption {
			others = append(others, item)
			continue
		}
		name, column := option.Arg.GetString_().GetSval(), position(table, option.Defname)
		switch {
		case column < 0 || table.Columns[column].Sequence == nil || name == "" || len(name) > catalog.MaxNameBytes:
			return nil, nil, sqlstate.Errorf(pgerrcode.InvalidParameterValue, "%s.%s requires a serial or identity column, and a name in quotes of at most %d bytes",
				option.Defnamespace, option.Defname, catalog.MaxNameBytes)
		case e.catalog.SequenceOwner(name) != nil || slices.Contains(slices.Collect(maps.Values(names)), name):
			return nil, nil, errExists(name)
		}
		names[option.Defname] = name
	}
	return names, others, nil
}

// nameSequences gives each sequence of a new table a counter of its own, and a name unless its column is given one.
func (e *editor) nameSequences(table *catalog.Table, given map[string]string) {
	isTaken := func(name string) bool {
		return e.exists(name) || e.catalog.SequenceOwner(name) != nil || slices.Contains(slices.Collect(maps.Values(given)), name)
	}
	for i := range table.Columns {
		c := &table.Columns[i]
		if c.Sequence == nil {
			continue
		}
		e.firstSequenceID = cmp.Or(e.firstSequenceID, rand.Uint64())
		s := *c.Sequence
		s.ID, s.FirstID, s.Name = e.firstSequenceID+uint64(i), 0, given[c.Name]
		if s.Name == "" {
			s.Name = freeName(table, []string{c.Name}, "seq", isTaken)
		}
		c.Sequence = &s
		if s.Identity == catalog.Serial {
			c.Default = "nextval('" + strings.ReplaceAll(pgcatalog.QuoteIdentifier(s.Name), "'", "''") + "'::regclass)"
		}
	}
}

// HasSequence reports whether some column of a table has a sequence.
func HasSequence(table *catalog.Table) bool {
	return slices.ContainsFunc(table.Columns, func(c catalog.Column) bool { return c.Sequence != nil })
}

// Restart returns the edit that empties a table and starts its sequences again. It gives them all
// new ids, so that no row can be left with a value that comes again.
func Restart(name string) func(*catalog.Catalog) error {
	firstID := rand.Uint64()
	return func(c *catalog.Catalog) error {
		table := c.Tables[name]
		if table == nil {
			return errNoRelation(name)
		}
		c.Empty(table)
		table.Columns = slices.Clone(table.Columns)
		for i := range table.Columns {
			if column := &table.Columns[i]; column.Sequence != nil {
				column.Sequence = new(*column.Sequence)
				column.Sequence.ID, column.Sequence.FirstID = firstID+uint64(i), column.Sequence.LastingID()
			}
		}
		return nil
	}
}
