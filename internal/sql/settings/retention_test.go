package settings

import (
	"fmt"
	"testing"
	"time"
)

func TestARetentionInMonthsCoversThemFromEveryDay(t *testing.T) {
	for _, months := range []int{1, 2, 3, 6, 11, 12, 13, 18, 24, 60, 1200} {
		period, err := ParseRetention("retention", fmt.Sprint(months, " months"))
		if err != nil {
			t.Fatal(err)
		}
		// No span of months is longer than one between first days.
		for month := range 48 {
			end := time.Date(2027, time.Month(month), 1, 0, 0, 0, 0, time.UTC)
			if span := end.Sub(end.AddDate(0, -months, 0)); period < span {
				t.Fatalf("%d months are kept for %v, and before %v they last %v", months, period, end, span)
			}
		}
		if again, err := ParseRetention("retention", FormatRetention(period)); again != period {
			t.Errorf("%d months are shown as %s, which is read as %v, %v", months, FormatRetention(period), again, err)
		}
	}
	if period, err := ParseRetention("retention", "-1 month 60 days"); err == nil {
		t.Errorf("a negative month gave %v", period)
	}
}
