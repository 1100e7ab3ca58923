package httpapi_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/server/node/nodetest"
)

func TestAFineTimeIsTheSameOnEveryWayIn(t *testing.T) {
	const count = 6000
	cluster := nodetest.Start(t, 1)
	connection := cluster.Connect(0)
	var lines, copied strings.Builder
	var inserted []string
	for i := range int64(count) {
		// A third are exact ties, a third round up to the next second, and half are before 1970.
		nanos := [...]int64{i * 123_456_789 % 1e9, i*7919%1e6*1000 + 500, 999_999_500 + i%500}[i%3]
		at := time.Unix((i%2*2-1)*1710324000+2*i, nanos).UTC()
		fmt.Fprintf(&lines, "readings,plant=p,line=l,device=post v=1 %d\n", at.UnixNano())
		fmt.Fprintf(&copied, "p,l,copy,v,%s,1\n", at.Format(time.RFC3339Nano))
		inserted = append(inserted, fmt.Sprintf("('p', 'l', 'insert', 'v', '%s', 1)", at.Format(time.RFC3339Nano)))
	}
	if got := send(t, "POST", cluster.HTTPURL(0)+"/write", lines.String(), "Authorization", "Token "+cluster.Keys.Admin.Token); got.status != 204 {
		t.Fatal(got.body)
	}
	if _, err := connection.PgConn().CopyFrom(t.Context(), strings.NewReader(copied.String()), "COPY readings FROM STDIN (FORMAT csv)"); err != nil {
		t.Fatal(err)
	}
	queryText(t, connection, "INSERT INTO readings VALUES "+strings.Join(inserted, ","))
	if got := queryText(t, connection, "SELECT n, count(*) FROM (SELECT count(*) AS n FROM readings GROUP BY ts) ways GROUP BY n"); got != fmt.Sprint("3 ", count) {
		t.Errorf("by how many ways agree on them, the times are %s", got)
	}
}

func TestEqualValuesAMicrosecondApartAreTwoReadings(t *testing.T) {
	connection := nodetest.Start(t, 1).Connect(0)
	for _, at := range []string{"10:00:00.0000006", "10:00:00.0000016"} {
		queryText(t, connection, "INSERT INTO readings VALUES ('p', 'l', 'd', 'v', '2024-03-13 "+at+"Z', 1)")
	}
	if got := queryText(t, connection, "SELECT count(*) FROM readings"); got != "2" {
		t.Errorf("%s are stored", got)
	}
}
