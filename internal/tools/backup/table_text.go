package backup

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// tableText is the CREATE TABLE of a definition.
type tableText struct {
	columns []columnText
	key     []string
}

type columnText struct {
	name, typeName string
	// start and end are those of its element in the statement.
	start, end int
	// notNull is where those words stand, or 0.
	notNull    int
	isIdentity bool
}

func (c columnText) isSerial() bool { return strings.HasPrefix(c.typeName, "serial") }

// readTable returns the zero tableText for any other statement.
func readTable(statement string) (t tableText) {
	parsed, _ := pg.Parse(statement)
	if len(parsed.GetStmts()) == 0 {
		return t
	}
	for _, element := range parsed.Stmts[0].Stmt.GetCreateStmt().GetTableElts() {
		column := element.GetColumnDef()
		if column == nil {
			for _, name := range element.GetConstraint().GetKeys() {
				t.key = append(t.key, name.GetString_().GetSval())
			}
			continue
		}
		names := column.TypeName.Names
		c := columnText{name: column.Colname, typeName: names[len(names)-1].GetString_().GetSval(), start: int(column.Location)}
		c.typeName += strings.Repeat("[]", len(column.TypeName.ArrayBounds))
		c.end = endOfElement(statement, c.start)
		for _, node := range column.Constraints {
			if constraint := node.GetConstraint(); constraint.GetContype() == pg.ConstrType_CONSTR_NOTNULL {
				c.notNull = int(constraint.Location)
			} else if constraint.GetContype() == pg.ConstrType_CONSTR_IDENTITY {
				c.isIdentity = true
			}
		}
		t.columns = append(t.columns, c)
	}
	return t
}

// endOfElement returns where the comma or the parenthesis stands that ends one of a list.
func endOfElement(statement string, start int) int {
	scanned, _ := pg.Scan(statement[start:]) // It has been parsed.
	depth := 0
	for _, token := range scanned.GetTokens() {
		switch kind := token.Token; {
		case depth == 0 && (kind == pg.Token_ASCII_44 || kind == pg.Token_ASCII_41):
			return start + int(token.Start)
		case kind == pg.Token_ASCII_40:
			depth++
		case kind == pg.Token_ASCII_41:
			depth--
		}
	}
	return len(statement)
}

// hasDeviceKey reports whether a cluster stores the table by device.
func (t tableText) hasDeviceKey() bool {
	names := []string{"plant", "line", "device"}
	isOddKey := func(c columnText) bool {
		return slices.Contains(names, c.name) && c.typeName != "text" && c.typeName != "varchar"
	}
	return len(t.key) >= len(names) && slices.Equal(t.key[:len(names)], names) && !slices.ContainsFunc(t.columns, isOddKey)
}
