package importer

import (
	"regexp"
	"strings"
)

// Two titles are of one thing if they are the same but for their dates. To take a name for a date would
// merge two devices, and the reverse only costs a refusal. So whatever may be a name is kept.

const (
	dayPattern     = `(0?[1-9]|[12]\d|3[01])`
	monthPattern   = `(0?[1-9]|1[0-2])`
	yearPattern    = `(19|20)\d\d`
	monthName      = `(january|february|march|april|may|june|july|august|september|october|november|december)`
	anyMonthName   = `(` + monthName + `|jan|feb|mar|apr|jun|jul|aug|sept?|oct|nov|dec)`
	weekday        = `(mon|tue|wed|thu|fri|sat|sun|(mon|tues|wednes|thurs|fri|satur|sun)day)`
	weekdayPattern = `(` + weekday + `[, ]+)?`
	clockPattern   = `([01]?\d|2[0-4]):[0-5]\d(:[0-5]\d(\.\d+)?)?( ?[ap]m)?(Z| ?[-+](0\d|1[0-4]):?(00|30|45))?`
	dayAndMonth    = `(` + dayPattern + `[-/.]` + monthPattern + `|` + monthPattern + `[-/.]` + dayPattern + `)[-/.]`
	fullDate       = `(` + yearPattern + `[-/.]` + monthPattern + `[-/.]` + dayPattern + `|` + dayAndMonth + yearPattern + `|` +
		dayPattern + `[- ]` + anyMonthName + `[- ](19|20)?\d\d|` + anyMonthName + ` ` + dayPattern + `[, ]+(` + clockPattern + ` )?` + yearPattern + `)`
	shortYearDate = dayAndMonth + `\d\d`
	// sureDate can be nothing else. It may end a line that was cut short.
	sureDate = weekdayPattern + `(` + fullDate + `([, T]+` + clockPattern + `|T[\d:]*$)?|` + shortYearDate + `[, ]+` + clockPattern + `|` + monthName + ` ` + yearPattern + `)`
	// possibleDate could also be a version, an address or a serial number.
	possibleDate = weekdayPattern + shortYearDate + `|` + clockPattern + `|` + anyMonthName + `[- ]` + yearPattern + `|` + yearPattern + `(0[1-9]|1[0-2])[0-3]\d`
)

var (
	sureDates     = wholeWords(sureDate)
	possibleDates = wholeWords(sureDate + `|` + possibleDate)
	// datedLabel matches the start of a title that says when.
	datedLabel = regexp.MustCompile(`(?i)^\W*((start|end|export) )?(date|time|datum|day|start|end|exported|created|printed|generated)( (on|at))? ?[,:=]`)
	// namingLabel matches a label whose value is a name, however it looks.
	namingLabel = regexp.MustCompile(`(?i)^\W*(plant|line|device|sensor|machine|unit|tag|channel|serial|s/?n|id|name|address)[ _]?(id|no|number|name)?\W*$`)
	// numberBeforeMonth matches the end of "Tank 1 May", whose number may be the tank's. It is a day only after a dateLeader.
	numberBeforeMonth = regexp.MustCompile(`(?i)\d+[- ]` + anyMonthName + `\b`)
	dateLeader        = regexp.MustCompile(`(?i)(^([^\pL\pN]*[^\pL\pN#])?|` + anyMonthName + `[- ]\d{2,4} ?[-–] ?|(^|[^\pL\pN])(` + weekday +
		`|on|at|of|for|from|to|until|date|day|start|end|period|readings|exported|created|printed|generated|logged|started|(datum|time|updated|downloaded) ?[,:=])` +
		`[ ,:=]*)$`)
	// dateLabel matches the whole start of a title whose label leaves no doubt of that either.
	dateLabel = regexp.MustCompile(`(?i)^[^\pL\pN]*(date [-–] |timestamp( ?[,:=] ?| [-–] ))$`)
	// unixTitle matches a title that is just a Unix time, under a label that says so.
	unixTitle  = regexp.MustCompile(`(?i)^\W*(timestamp|time|date) ?[,:=] ?1\d{9}(\d{3}|\.\d+)?$`)
	pageNumber = regexp.MustCompile(`(?i)^\W*page \d+(( of |/)\d+)?\W*$`)
)

// wholeWords matches a pattern that is no part of a longer name or number. It takes in its neighbours too.
func wholeWords(pattern string) *regexp.Regexp {
	compiled := regexp.MustCompile(`(?i)(?P<before>^|[^\pL\pN.:/-]|\pL:)(` + pattern + `)(?P<after>$|[^\pL\pN.:/-]|[.:](\pL| |$))`)
	compiled.Longest()
	return compiled
}

// markNames joins a letter to each number before a month that may be a name, so that no date takes it in.
func markNames(text string) string {
	const rareLetter = "ǂ"
	var marked strings.Builder
	done, previous := 0, 0
	for _, found := range numberBeforeMonth.FindAllStringIndex(text, -1) {
		start := found[0]
		if !dateLeader.MatchString(text[previous:start]) && (previous > 0 || !dateLabel.MatchString(text[:start])) {
			marked.WriteString(text[done:start] + rareLetter)
			done = start
		}
		previous = start
	}
	return marked.String() + text[done:]
}

// subjectOf returns what a row says apart from its dates, or "" for a rule or a page number.
func subjectOf(cells []string) string {
	tidy := func(text string) string {
		return strings.Trim(strings.Join(strings.Fields(strings.ReplaceAll(text, `"`, "")), " "), ", ")
	}
	text, dates := tidy(strings.Join(cells, ",")), sureDates
	if label := unixTitle.FindStringSubmatch(text); label != nil {
		return label[1]
	}
	if datedLabel.MatchString(text) {
		dates = possibleDates
	}
	undated := func(text string) string {
		// Dates that share a neighbour take two passes.
		for range 2 {
			text = tidy(dates.ReplaceAllString(text, "${before} ${after}"))
		}
		return text
	}
	marked := markNames(text)
	subject := undated(marked)
	switch {
	case namingLabel.MatchString(subject), marked != text && namingLabel.MatchString(undated(text)):
		return text
	case plain(subject) == "" || pageNumber.MatchString(subject):
		return ""
	}
	return subject
}
