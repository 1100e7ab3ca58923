package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/system/objects"
	"shoal/internal/tools/client"
)

// A backup can have a NULL in a column that it defines as NOT NULL. A recovery brings back rows from before that was set,
// and release 0.6.0 defines every serial column so. The data counts, and the definition gives way.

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

// nullable returns the column's element of a statement, as one that takes NULL.
func (c columnText) nullable(statement string) string {
	element := statement[c.start:c.end]
	switch {
	case c.isIdentity:
		return client.Quote(c.name) + " " + strings.Replace(c.typeName, "int", "serial", 1) + " NULL"
	case c.notNull != 0:
		return statement[c.start:c.notNull] + strings.TrimPrefix(statement[c.notNull:c.end], "NOT NULL")
	case c.isSerial() && !strings.HasSuffix(element, " NULL"):
		return element + " NULL"
	}
	return element
}

// admitNulls changes the definitions of the columns whose rows need that. It lists those that had said NOT NULL.
func (m *Manifest) admitNulls(ctx context.Context, store objects.Store) error {
	for i, d := range m.Definitions {
		if d.Kind != client.RowTable {
			continue
		}
		table := readTable(d.Statement)
		isStrict := func(c columnText) bool {
			return (c.notNull != 0 || c.isSerial()) && !slices.Contains(table.key, c.name)
		}
		if !slices.ContainsFunc(table.columns, isStrict) {
			continue
		}
		nulls, err := countNulls(ctx, store, m.Parts, d.Name, len(table.columns))
		if err != nil {
			return err
		}
		for k, c := range slices.Backward(table.columns) {
			if nulls[k] == 0 || !isStrict(c) {
				continue
			}
			d.Statement = d.Statement[:c.start] + c.nullable(d.Statement) + d.Statement[c.end:]
			if c.notNull != 0 {
				m.loosened = append(m.loosened, fmt.Errorf("ALTER TABLE %s ALTER %s SET NOT NULL: %d of the backup's rows have NULL there", client.Table(d.Name), client.Quote(c.name), nulls[k]))
			}
		}
		m.Definitions[i] = d
	}
	return nil
}

// countNulls returns how many each column of a table of rows has.
func countNulls(ctx context.Context, store objects.Store, parts []Part, table string, columns int) ([]int64, error) {
	nulls := make([]int64, columns)
	count := func(row, _ []byte) error {
		for k, at := 0, 2; at < len(row) && k < columns; k++ {
			length := int(int32(binary.BigEndian.Uint32(row[at:])))
			if at += 4 + max(length, 0); length < 0 {
				nulls[k]++
			}
		}
		return nil
	}
	for _, part := range parts {
		if part.Table != table {
			continue
		}
		if err := part.eachRecord(ctx, store, func(record []byte) error { return eachRow(record, count) }); err != nil {
			return nil, err
		}
	}
	return nulls, nil
}
