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
	// separatedDate matches three numbers, of which only the last can be a whole year, and keeps what follows.
	separatedDate = regexp.MustCompile(`^(\d{1,2})([./-]) ?(\d{1,2})[./-] ?(\d{4}|\d\d)\b,?(.*)$`)
	// shortCompact matches 250314, with or without a time of day.
	shortCompact = regexp.MustCompile(`^(\d\d)(\d\d)(\d\d)(?:[ T_]?([01]\d|2[0-3]):?([0-5]\d)(?::?([0-5]\d))?)?$`)
)

// shortDate is a date that does not start with a four-digit year.
type shortDate struct {
	parts [3]string
	// dotted dates never have the month or the year first.
	dotted bool
	rest   string
}

func parseShortDate(text string) (shortDate, bool) {
	if part := separatedDate.FindStringSubmatch(text); part != nil {
		return shortDate{[3]string{part[1], part[3], part[4]}, part[2] == ".", part[5]}, true
	}
	part := shortCompact.FindStringSubmatch(text)
	if part == nil {
		return shortDate{}, false
	}
	return shortDate{parts: [3]string(part[1:4]), rest: strings.TrimRight(" "+strings.Join(part[4:], ":"), ": ")}, true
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
	switch {
	case len(year) == 2 && year >= "70": // As in PostgreSQL, two digits mean 1970 to 2069.
		year = "19" + year
	case len(year) == 2:
		year = "20" + year
	}
	parsed, err := time.Parse("2006-1-2", year+"-"+month+"-"+day)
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

// doubt is a cell that can be read in two ways. Its message names the flag that settles it.
type doubt struct{ error }

// spell returns the date with its year first. It fails unless the orders that can read it agree.
func (d shortDate) spell(text string, orders []DateOrder) (string, error) {
	var days, choices []string
	for _, order := range orders {
		if day, valid := d.day(order); valid {
			days = append(days, day.Format(time.DateOnly))
			choices = append(choices, fmt.Sprintf("--date-order %s for %s", order, day.Format("2 January 2006")))
		}
	}
	if len(days) == 0 {
		return "", fmt.Errorf("%q is not a time", text)
	}
	for _, day := range days {
		if day != days[0] {
			return "", doubt{fmt.Errorf("the date in %q can be read in several ways; give %s", text, strings.Join(choices, ", or "))}
		}
	}
	return days[0] + d.rest, nil
}
