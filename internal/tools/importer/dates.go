package importer

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// DateOrder says how to read a date such as 01/02/24. It is also the flag's text.
type DateOrder string

// The orders. With UnknownOrder, the file has to show which it uses.
const (
	UnknownOrder DateOrder = ""
	DayFirst     DateOrder = "dmy"
	MonthFirst   DateOrder = "mdy"
	YearFirst    DateOrder = "ymd"
)

var (
	// separatedDate matches three numbers, of which only the last can be a whole year.
	separatedDate = regexp.MustCompile(`^(\d{1,2})([./ -]) ?(\d{1,2})[./ -] ?(\d{4}|\d\d)$`)
	// shortCompact matches 250314, with or without a time of day.
	shortCompact = regexp.MustCompile(`^(\d\d)(\d\d)(\d\d)(?:[ T_]?([01]\d|2[0-3]):?([0-5]\d)(?::?([0-5]\d))?)?$`)
)

// shortDate is a date that does not start with a four-digit year.
type shortDate struct {
	parts [3]string
	// dotted dates never have the month or the year first.
	dotted bool
}

// parseShortDate reads a date that has no time of day, or a compact one that may have.
func parseShortDate(text string) (shortDate, bool) {
	if part := separatedDate.FindStringSubmatch(text); part != nil {
		return shortDate{[3]string{part[1], part[3], part[4]}, part[2] == "."}, true
	}
	if part := shortCompact.FindStringSubmatch(text); part != nil {
		return shortDate{parts: [3]string(part[1:4])}, true
	}
	return shortDate{}, false
}

// fullYear takes two digits to mean 1970 to 2069, as PostgreSQL does.
func fullYear(year string) string {
	switch {
	case len(year) != 2:
		return year
	case year >= "70":
		return "19" + year
	}
	return "20" + year
}

// day returns the date's day under an order, if it is one.
func (d shortDate) day(order DateOrder) (time.Time, bool) {
	day, month, year := d.parts[0], d.parts[1], d.parts[2]
	switch order {
	case MonthFirst:
		day, month = month, day
	case YearFirst:
		day, year = year, day
	}
	parsed, err := time.Parse("2006-1-2", fullYear(year)+"-"+month+"-"+day)
	return parsed, err == nil
}

// plausibleOrders returns those under which the date is a day. A year that comes first
// has two digits, and counts only if that day has come.
func (d shortDate) plausibleOrders() (orders []DateOrder) {
	_, dayFirst := d.day(DayFirst)
	for _, order := range []DateOrder{DayFirst, MonthFirst, YearFirst} {
		day, valid := d.day(order)
		if valid && (order == DayFirst || !d.dotted || !dayFirst) && (order != YearFirst || hasCome(day)) {
			orders = append(orders, order)
		}
	}
	return orders
}

func hasCome(day time.Time) bool { return time.Until(day) < 24*time.Hour }

// likeliestOrders returns the orders under which most of the dates can be read.
func likeliestOrders(dates []shortDate) (best []DateOrder) {
	votes, most := map[DateOrder]int{}, 0
	for _, date := range dates {
		for _, order := range date.plausibleOrders() {
			votes[order]++
			most = max(most, votes[order])
		}
	}
	for _, order := range []DateOrder{DayFirst, MonthFirst, YearFirst} {
		if votes[order] == most {
			best = append(best, order)
		}
	}
	return best
}

// spell returns the date with its year first. It fails unless the orders that can read it agree.
// If they were guessed, a date that only another can read puts them in doubt.
func (d shortDate) spell(text string, orders []DateOrder, guessed bool) (string, error) {
	var days, choices []string
	for _, order := range orders {
		if day, valid := d.day(order); valid {
			days = append(days, day.Format(time.DateOnly))
			choices = append(choices, fmt.Sprintf("--date-order %s for %s", order, day.Format("2 January 2006")))
		}
	}
	if len(days) == 0 {
		if others := d.plausibleOrders(); guessed && len(others) > 0 {
			return "", doubtf("the date in %q is in another order than the file's others; give --date-order %s or --date-order %s", text, orders[0], others[0])
		}
		return "", errNoTime(text)
	}
	for _, day := range days {
		if day != days[0] {
			return "", doubtf("the date in %q can be read in several ways; give %s", text, strings.Join(choices, ", or "))
		}
	}
	return days[0], nil
}
