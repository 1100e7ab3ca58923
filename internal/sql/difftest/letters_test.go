package difftest

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
)

// The blocks are those that Unicode has left alone since 14.0, so that the C library's tables need not be as new as Go's.
func TestEveryLetterHasPostgresCaseAndClass(t *testing.T) {
	if !*live {
		t.Skip("needs -postgres")
	}
	postgres, shoal := connect(t, startPostgres(t)), sqltest.New(t).Session(t)
	tests := []string{"upper(c) <> c", "lower(c) <> c", "c || 'a' ILIKE upper(c) || 'A'", "initcap(c || 'a') = upper(c) || 'a'", `c ~ '\w'`, `c ~ '[\W]'`, `c ~ '\s'`, `c ~ '\d'`, `c ~ '\y'`}
	for class := range strings.FieldsSeq("alnum alpha digit graph lower print punct space upper word cntrl blank") {
		tests = append(tests, "c ~ '[[:"+class+":]]'")
	}
	for _, test := range tests {
		text := fmt.Sprintf(`SELECT to_hex(n) || ' ' || upper(c) || lower(c) FROM (SELECT n, chr(n) AS c FROM generate_series(1, 66639) n
			WHERE n <= 866 AND n <> 10 OR n BETWEEN 880 AND 1791 OR n BETWEEN 7680 AND 8383 OR n BETWEEN 8448 AND 8591 OR n BETWEEN 9312 AND 9471
			  OR n BETWEEN 12288 AND 12543 OR n BETWEEN 19968 AND 20000 OR n BETWEEN 65281 AND 65500 OR n >= 66560 OFFSET 0) t WHERE %s ORDER BY n`, test)
		want := postgres.ExecParams(t.Context(), text, nil, nil, nil, nil).Read()
		must(t, want.Err)
		balance := map[string]int{}
		for _, row := range want.Rows {
			balance[string(row[0])]++
		}
		for row := range strings.SplitSeq(shoal.Must(text).String(), "\n") {
			if balance[row]--; balance[row] == 0 {
				delete(balance, row)
			}
		}
		if len(balance) > 0 {
			t.Errorf("%s: only PostgreSQL has those with 1, and only Shoal those with -1: %.600v", test, fmt.Sprint(balance))
		}
	}
}
