package parse

import (
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
)

func TestTheBranchesOfACaseAreAList(t *testing.T) {
	branches := strings.Repeat("when (t.id = 1) then case a when 1 then t.end end ", MaxChainTokens)
	if _, err := One("update t set a = (case " + branches + "else null end)::int"); err != nil {
		t.Fatal(err)
	}
}

func TestTheWordsOfACaseHideNoChain(t *testing.T) {
	const links = 1000
	for _, link := range []string{
		"+ t.when", "+ t. /**/ when", "+ t.--\nwhen", "+ t.end", "+ t.case", "+ t.union", "+ case a when 1 then 2 end", "+ case when a then t.case when b then 2 end",
		"end as case union select case when a then 1", "end case union select 1 end union select case when a then 1",
	} {
		scanned, err := pg.Scan("select case when a then 1 " + strings.Repeat(link+" ", links) + "end")
		if err != nil {
			t.Fatal(err)
		}
		if chain := longestChain(scanned.Tokens); chain < links {
			t.Errorf("%d times %q make a chain of %d", links, link, chain)
		}
	}
}
