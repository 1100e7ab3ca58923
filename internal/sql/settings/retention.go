package settings

import (
	"fmt"
	"regexp"
	"time"

	"shoal/internal/values/catalog"
)

// RetentionSetting names the retention of catalog.ReadingsTable.
//
// A retention bounds the disk that readings take; the saving depends on the period, and was not measured by itself.
// There is none by default, since it deletes data. Set one once it is known how long readings are needed.
// See journal/retention.md.
const RetentionSetting = "shoal.retention"

// minutesOrMonths finds the unit "m", which is minutes here and months in other stores. After
// "P", as in ISO 8601, its place says which.
var minutesOrMonths = regexp.MustCompile(`(?i)^[^p]*[\d.]\s*m([^a-z]|$)`)

// ParseRetention reads the value of the parameter with the given name. Data is at stake if
// "30" was meant as days or "6M" as months, so both are refused.
func ParseRetention(name, value string) (time.Duration, error) {
	if minutesOrMonths.MatchString(value) {
		return 0, explain(name, fmt.Errorf("the unit of %q is ambiguous; write 'months' or 'minutes'", value))
	}
	period, err := parseDuration(value, "", time.Second, century)
	if err != nil {
		return 0, explain(name, err)
	}
	return period, nil
}

// FormatRetention returns a value that ParseRetention reads.
func FormatRetention(period time.Duration) string { return formatDuration(period) }

// DescribeDuration is FormatRetention for messages.
func DescribeDuration(period time.Duration) string {
	if period == 0 {
		return "for ever"
	}
	return formatDuration(period)
}

func readingsRetention(c *catalog.Catalog) time.Duration {
	if table := c.Tables[catalog.ReadingsTable]; table != nil {
		return c.Retention(table.ID).Period
	}
	return 0
}

func setReadingsRetention(c *catalog.Catalog, value string, now int64) error {
	period, err := ParseRetention(RetentionSetting, value)
	switch table := c.Tables[catalog.ReadingsTable]; {
	case err != nil:
		return err
	case table != nil && table.Kind == catalog.SeriesTable:
		c.SetPeriod(table, period, now)
	case period != 0:
		return explain(RetentionSetting, fmt.Errorf("no table of readings is named %q; use ALTER TABLE ... SET (retention = ...)", catalog.ReadingsTable))
	}
	return nil
}

// ParseWindow reads a reorder_window. A longer one would leave a write no time to be refused in.
func ParseWindow(name, value string) (time.Duration, error) {
	window, err := parseDuration(value, "ms", 0, time.Second)
	if err != nil {
		return 0, explain(name, err)
	}
	return window, nil
}

// ParseRefresh reads how often a view is refreshed.
func ParseRefresh(name, value string) (time.Duration, error) {
	const least = 50 * time.Millisecond
	period, err := parseDuration(value, "", least, century)
	if err == nil && period == 0 {
		err = fmt.Errorf("it must be at least %s", formatDuration(least))
	}
	if err != nil {
		return 0, explain(name, err)
	}
	return period, nil
}
