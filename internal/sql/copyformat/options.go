// Package copyformat reads and writes the text, CSV and binary formats of COPY, and writes Parquet.
//
// A Decoder tells a malformed line, after which it can go on, from a broken
// stream. It holds at most one record and one chunk of input in memory. A Decoder
// or Encoder belongs to one goroutine.
package copyformat

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/sql/parse"
	"shoal/internal/values/catalog"
	"shoal/internal/values/sqlstate"
)

// Format is the value of the option FORMAT.
type Format string

// The formats.
const (
	Text   Format = "text"
	CSV    Format = "csv"
	Binary Format = "binary"
	// Parquet is only written.
	Parquet Format = "parquet"
)

const binarySignature = "PGCOPY\n\xff\r\n\x00"

// Layout describes the data of one COPY. It is immutable.
type Layout struct {
	Format  Format
	Columns []catalog.Column

	delimiter, quote, escape byte
	null                     string
	header, matchHeader      bool
	// packed lets a binary record hold many times and many doubles, and so stand for as many rows.
	packed bool
	// These are indexed by column.
	forceQuote, forceNotNull, forceNull []bool
}

// NewLayout reads the options of a COPY of the given columns.
func NewLayout(node *pg.CopyStmt, columns []catalog.Column) (*Layout, error) {
	switch {
	case node.Filename != "" || node.IsProgram:
		err := sqlstate.NotSupported("COPY with a file or program on the server")
		err.Hint = `Use STDIN or STDOUT, or psql's \copy.`
		return nil, err
	case node.WhereClause != nil:
		return nil, sqlstate.NotSupported("WHERE in COPY")
	}
	options := map[string]*pg.DefElem{}
	for _, item := range node.Options {
		option := item.GetDefElem()
		if options[option.Defname] != nil {
			return nil, sqlstate.Errorf(pgerrcode.SyntaxError, "conflicting or redundant options")
		}
		options[option.Defname] = option
	}
	l := &Layout{
		Format: Text, Columns: columns, delimiter: '\t', null: `\N`,
		forceQuote: make([]bool, len(columns)), forceNotNull: make([]bool, len(columns)), forceNull: make([]bool, len(columns)),
	}
	if option := options["format"]; option != nil {
		l.Format = Format(parse.Word(option.Arg))
	}
	switch l.Format {
	case CSV:
		l.delimiter, l.quote, l.null = ',', '"', ""
	case Text, Binary:
	case Parquet:
		if node.IsFrom {
			err := sqlstate.NotSupported("COPY FROM in Parquet")
			err.Hint = "Use shoal import."
			return nil, err
		} else if len(options) > 1 {
			return nil, sqlstate.Errorf(pgerrcode.SyntaxError, "COPY in Parquet takes no other option")
		}
		return l, l.checkParquet()
	default:
		return nil, invalid("COPY format %q not recognized", l.Format)
	}
	for _, item := range node.Options {
		if err := l.set(item.GetDefElem()); err != nil {
			return nil, err
		}
	}
	if options["escape"] == nil {
		l.escape = l.quote
	}
	return l, l.check()
}

func invalid(format string, args ...any) error {
	return sqlstate.Errorf(pgerrcode.InvalidParameterValue, format, args...)
}

func (l *Layout) set(option *pg.DefElem) (err error) {
	name, value := strings.ToUpper(option.Defname), parse.Word(option.Arg)
	onlyCSV := name == "QUOTE" || name == "ESCAPE" || strings.HasPrefix(name, "FORCE_")
	switch {
	case onlyCSV && l.Format != CSV:
		return sqlstate.Errorf(pgerrcode.FeatureNotSupported, "COPY %s requires CSV mode", name)
	case name == "PACKED" && l.Format != Binary:
		return sqlstate.Errorf(pgerrcode.FeatureNotSupported, "COPY PACKED requires BINARY mode")
	case l.Format == Binary && (name == "DELIMITER" || name == "NULL" || name == "HEADER"):
		return sqlstate.Errorf(pgerrcode.SyntaxError, "cannot specify %s in BINARY mode", name)
	}
	switch name {
	case "FORMAT", "FREEZE":
	case "VERBATIM":
		_, err = parse.Flag(option)
	case "DELIMITER":
		l.delimiter, err = oneByte(name, value)
	case "QUOTE":
		l.quote, err = oneByte(name, value)
	case "ESCAPE":
		l.escape, err = oneByte(name, value)
	case "NULL":
		l.null = value
	case "HEADER":
		l.header, l.matchHeader = true, strings.EqualFold(value, "match")
		if !l.matchHeader {
			l.header, err = parse.Flag(option)
		}
	case "PACKED":
		l.packed, err = parse.Flag(option)
	case "FORCE_QUOTE":
		err = l.mark(l.forceQuote, option)
	case "FORCE_NOT_NULL":
		err = l.mark(l.forceNotNull, option)
	case "FORCE_NULL":
		err = l.mark(l.forceNull, option)
	case "ENCODING":
		if !strings.EqualFold(strings.ReplaceAll(value, "-", ""), "utf8") {
			err = sqlstate.NotSupported("the encoding %q", value)
		}
	default:
		err = sqlstate.NotSupported("the COPY option %s", name)
	}
	return err
}

func oneByte(name, value string) (byte, error) {
	if len(value) != 1 || value == "\n" || value == "\r" {
		return 0, sqlstate.Errorf(pgerrcode.FeatureNotSupported, "COPY %s must be a single one-byte character, and not a line break", name)
	}
	return value[0], nil
}

// mark sets the flags of the columns that an option lists.
func (l *Layout) mark(flags []bool, option *pg.DefElem) error {
	for i := range flags {
		flags[i] = option.Arg.GetAStar() != nil
	}
	for _, name := range parse.Names(option.Arg.GetList().GetItems()) {
		i := slices.IndexFunc(l.Columns, func(c catalog.Column) bool { return c.Name == name })
		if i < 0 {
			return sqlstate.Errorf(pgerrcode.InvalidColumnReference, "%s column %q not referenced by COPY", strings.ToUpper(option.Defname), name)
		}
		flags[i] = true
	}
	return nil
}

func (l *Layout) check() error {
	switch {
	case l.Format == Text && strings.IndexByte(`\.abcdefghijklmnopqrstuvwxyz0123456789`, l.delimiter) >= 0:
		return invalid("COPY delimiter cannot be %q", l.delimiter)
	case l.Format == CSV && l.delimiter == l.quote:
		return invalid("COPY delimiter and quote must be different")
	case strings.ContainsAny(l.null, "\r\n"+string(rune(l.delimiter))):
		return invalid("COPY null representation cannot hold a line break or the delimiter")
	}
	return nil
}
