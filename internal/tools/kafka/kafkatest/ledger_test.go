package kafkatest

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestALedgerTakesOnlyEachRecordOnceAndInItsPlace(t *testing.T) {
	ledger := NewLedger()
	for i := range int64(3) {
		if err := ledger.Add(&kgo.Record{Key: []byte("p/l/d"), Value: fmt.Appendf(nil, `{"a": %d}`, i), Timestamp: time.UnixMilli(7), Offset: 998 + i}); err != nil {
			t.Fatal(err)
		}
	}
	const first, second, third, wrong = "p/l/d/a 7 0", "p/l/d/a 7 1", "p/l/d/a 7 2", -1
	for name, c := range map[string]struct {
		stored, rejected []string
		missing          int
	}{
		"whole":               {[]string{first, second}, []string{third}, 0},
		"yet to arrive":       {[]string{first}, nil, 2},
		"a hole":              {[]string{second}, nil, wrong},
		"swapped":             {[]string{second, first}, []string{third}, wrong},
		"stored twice":        {[]string{first, second, second}, nil, wrong},
		"rejected twice":      {[]string{first}, []string{third, third}, wrong},
		"rejected needlessly": {[]string{first}, []string{second, third}, wrong},
	} {
		missing, err := ledger.Check(c.stored, c.rejected)
		if err != nil {
			missing = wrong
		}
		if missing != c.missing {
			t.Errorf("%s: %d are missing: %v", name, missing, err)
		}
	}
}
