package legacy

import (
	"encoding/binary"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"shoal/internal/tools/client"
)

// The release that wrote format 2 defined a column of int2vector or oidvector as int2[] or oid[].
// Only its values tell it from an array: they start at 0.

// NameVectors gives such columns their own types in the definitions. eachRecord visits a table's records.
func NameVectors(definitions []client.Definition, eachRecord func(table string, visit func(record []byte) error) error) error {
	for i, d := range definitions {
		if d.Kind != client.RowTable || !strings.Contains(d.Statement, "int2[]") && !strings.Contains(d.Statement, "oid[]") {
			continue
		}
		fromZero := map[int]bool{}
		err := eachRecord(d.Name, func(record []byte) error {
			noteFromZero(record, fromZero)
			return nil
		})
		if err != nil {
			return err
		}
		statement, err := withVectors(d.Statement, fromZero)
		if err != nil {
			return err
		}
		definitions[i].Statement = statement
	}
	return nil
}

// noteFromZero marks the columns in which some row of a binary COPY has what would be an array that starts at 0.
func noteFromZero(rows []byte, fromZero map[int]bool) {
	// An array's header has its dimensions, flags, element type, length and start.
	const startAt, headerBytes = 16, 20
	for len(rows) >= 2 {
		columns := int(binary.BigEndian.Uint16(rows))
		rows = rows[2:]
		for column := 0; column < columns && len(rows) >= 4; column++ {
			size := min(max(int(int32(binary.BigEndian.Uint32(rows))), 0), len(rows)-4)
			field := rows[4 : 4+size]
			rows = rows[4+size:]
			if size >= headerBytes && binary.BigEndian.Uint32(field[startAt:]) == 0 {
				fromZero[column] = true
			}
		}
	}
}

// withVectors returns a table's statement in which the marked columns are vectors, if they were int2[] or oid[].
func withVectors(statement string, marked map[int]bool) (string, error) {
	scanned, err := pg.Scan(statement)
	if err != nil {
		return "", err
	}
	var result strings.Builder
	depth, column, copied := 0, -1, 0
	for i, token := range scanned.Tokens {
		switch token.Token {
		case pg.Token_ASCII_40:
			depth++
		case pg.Token_ASCII_41:
			depth--
			continue
		case pg.Token_ASCII_44:
		default:
			continue
		}
		if depth != 1 || i+2 >= len(scanned.Tokens) {
			continue
		}
		// A column's name comes next, and then its type.
		column++
		start := int(scanned.Tokens[i+2].Start)
		for _, element := range []string{"int2", "oid"} {
			if marked[column] && strings.HasPrefix(statement[start:], element+"[]") {
				result.WriteString(statement[copied:start] + element + "vector")
				copied = start + len(element+"[]")
			}
		}
	}
	return result.String() + statement[copied:], nil
}
