package parse

import (
	"strconv"
	"strings"
	"unicode"

	"github.com/jackc/pgerrcode"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"shoal/internal/values/sqlstate"
)

// inner returns the message that a node wraps.
func inner(node *pg.Node) protoreflect.Message {
	wrapper := node.ProtoReflect()
	field := wrapper.WhichOneof(wrapper.Descriptor().Oneofs().Get(0))
	if field == nil {
		return wrapper
	}
	return wrapper.Get(field).Message()
}

// Describe names a kind of node for an error message, such as CREATE SCHEMA.
func Describe(node *pg.Node) string {
	name := strings.TrimSuffix(string(inner(node).Descriptor().Name()), "Stmt")
	if spelled, ok := map[string]string{
		"Index": "CREATE INDEX", "Createdb": "CREATE DATABASE", "Dropdb": "DROP DATABASE", "CreateSeq": "CREATE SEQUENCE",
		"CreateTrig": "CREATE TRIGGER", "Rename": "ALTER ... RENAME",
		"Vacuum": "VACUUM or ANALYZE", "RangeTableSample": "TABLESAMPLE", "GroupingFunc": "GROUPING",
		"RowExpr": "a row constructor in this position", "Define": "CREATE of this kind of object",
		"CheckPoint": "CHECKPOINT", "CreateTableAs": "CREATE TABLE AS or CREATE MATERIALIZED VIEW",
	}[name]; ok {
		return spelled
	}
	var words strings.Builder
	for i, letter := range name {
		if i > 0 && unicode.IsUpper(letter) {
			words.WriteByte(' ')
		}
		words.WriteRune(unicode.ToUpper(letter))
	}
	return words.String()
}

// RefuseStatement returns the error for a kind of statement that is not supported.
func RefuseStatement(tree *pg.Node) *sqlstate.Error {
	refusal := sqlstate.NotSupported("%s", Describe(tree))
	if tree.GetCreateExtensionStmt() != nil {
		refusal.Hint = "time_bucket, time_bucket_gapfill, first, last and pg_stat_statements are built in."
	}
	return refusal
}

// Location returns the byte offset at which a node starts, or -1.
func Location(node *pg.Node) int32 {
	var own int32
	var first *pg.Node
	switch n := node.GetNode().(type) {
	case nil:
		return -1
	case *pg.Node_AConst:
		return n.AConst.Location
	case *pg.Node_ColumnRef:
		return n.ColumnRef.Location
	case *pg.Node_AExpr:
		own, first = n.AExpr.Location, n.AExpr.Lexpr
	case *pg.Node_TypeCast:
		own, first = n.TypeCast.TypeName.Location, n.TypeCast.Arg
	default:
		message := inner(node)
		if field := message.Descriptor().Fields().ByName("location"); field != nil {
			return int32(message.Get(field).Int())
		}
		return -1
	}
	if start := Location(first); start >= 0 && (own < 0 || start < own) {
		return start
	}
	return own
}

// Names returns the parts of a qualified name. A star is an empty string.
func Names(parts []*pg.Node) []string {
	names := make([]string, len(parts))
	for i, part := range parts {
		names[i] = part.GetString_().GetSval()
	}
	return names
}

// Word returns the text of an option's argument, which is a name or a constant.
func Word(node *pg.Node) string {
	switch n := node.GetNode().(type) {
	case *pg.Node_String_:
		return n.String_.Sval
	case *pg.Node_Integer:
		return strconv.Itoa(int(n.Integer.Ival))
	case *pg.Node_Float:
		return n.Float.Fval
	case *pg.Node_Boolean:
		return strconv.FormatBool(n.Boolean.Boolval)
	case *pg.Node_TypeName:
		return strings.Join(Names(n.TypeName.Names), ".")
	case *pg.Node_TypeCast:
		return Word(n.TypeCast.Arg)
	case *pg.Node_AConst:
		if whole := n.AConst.GetIval(); whole != nil {
			return strconv.Itoa(int(whole.Ival))
		}
		return n.AConst.GetSval().GetSval() + n.AConst.GetFval().GetFval()
	}
	return ""
}

// Flag returns the value of a Boolean option, which is true if it has no argument.
func Flag(option *pg.DefElem) (bool, error) {
	switch strings.ToLower(Word(option.Arg)) {
	case "", "true", "on", "1":
		return true, nil
	case "false", "off", "0":
		return false, nil
	}
	return false, sqlstate.Errorf(pgerrcode.SyntaxError, "%s requires a Boolean value", option.Defname)
}
