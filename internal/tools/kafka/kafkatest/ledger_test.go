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
		if err := ledger.Add(&kgo.Record{Key: []byte("p/l/d"), Value: fmt.Appendf(nil, `{"a": %d}`, i), Timestamp: time.UnixMicro(epoch + 7000), Offset: 998 + i}); err != nil {
			t.Fatal(err)
		}
	}
	const first, second, third, wrong = "p/l/d/a 7998 0", "p/l/d/a 7999 1", "p/l/d/a 8000 2", -1
	for name, c := range map[string]struct {
		stored  []string
		missing int
	}{
		"whole":         {[]string{first, second, third}, 0},
		"yet to arrive": {[]string{first}, 2},
		"a hole":        {[]string{second}, wrong},
		"swapped":       {[]string{second, first, third}, wrong},
		"stored twice":  {[]string{first, second, second}, wrong},
		"not moved on":  {[]string{first, second, "p/l/d/a 7000 2"}, wrong},
	} {
		missing, err := ledger.Check(c.stored)
		if err != nil {
			missing = wrong
		}
		if missing != c.missing {
			t.Errorf("%s: %d are missing: %v", name, missing, err)
		}
	}
}
