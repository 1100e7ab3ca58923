package importer

import (
	"regexp"
	"strings"
)

const (
	timeWords = `time|date|zeit|datum|tijd|heure|fecha|hora|czas|stamp|\b(t|ts|tid|utc|epoch|period)\b`
	// unitShape is a unit or a type. A single letter may as well be a sensor's name.
	unitShape = `\[.*\]|\(.*\)|[°º] ?[a-z]?|% ?(rh|rf|vol)?|\S{0,4}[µμ²³]\S{0,4}|[\w^°%]{1,4}/[\w^]{1,4}|[mkgh]?(bar|pa|wh|var|va|hz)|[mk][awvgmnl]|rpm|psi|ppm|deg ?[cf]?|cm|nm|db|sec|min|ms|avg|smp|` +
		`(volt|amp|ampere|watt|lit(re|er)|met(re|er)|degree|second|pascal)s?|celsius|fahrenheit|kelvin|percent|unitless|(float|u?int)\d*|double|integer|string|bool|boolean`
)

// The words by which the rows around a header are told from it.
var (
	// timeWord matches a heading that speaks of a time, in any of the forms that are not known in full.
	timeWord = regexp.MustCompile(`(?i)` + timeWords)
	// timeHeading matches only a cell that is nothing but such a heading, as "Time changed" and "Update" are not.
	timeHeading = regexp.MustCompile(`(?i)(^|[^a-z]|date|local|start|end)(` + timeWords + `)(stamp|stempel|punkt|stip)?[ _]?([(\[].*|utc.*|gmt.*|local|[mun]?s)?$|uhrzeit$|[ _](at|on)$|^last[ _]`)
	unitCell    = regexp.MustCompile(`(?i)^(` + unitShape + `)$`)
	// timeUnit matches what a row of units has in the column of the times.
	timeUnit     = regexp.MustCompile(`(?i)^(|utc|gmt|local|m?s|sec|units?|einheit|\[.*\]|\(.*\)|(hh|yy|dd|mm|tt|jj)[-ymdhstj:/. ]+|iso ?8601)$`)
	nameWithUnit = regexp.MustCompile(`(?i)^\pL{3}.*?([ _](` + unitShape + `)|\(.+\)|\[.+\]|°[cf]|%)$`)
	// titleLabel matches the first cell of a title row, and titleValue the second.
	titleLabel = regexp.MustCompile(`(?i)^(time ?zone|zeitzone|(time|date) format|(sampl\w+ |time )?(interval|rate)|logger|location|site|station|serial|model|title|project|operator|report|export)( ?(name|number|no\.?|id))?:?$`)
	titleValue = regexp.MustCompile(`(?i)^(\d+ ?(m?s|sec|seconds?|min|minutes?|h|hours?)|(utc|gmt)([-+][\d:]+)?|(africa|america|asia|australia|europe|pacific)/.+|` +
		`(january|february|march|april|may|june|july|august|september|october|november|december)( \d{4})?|(mon|tues|wednes|thurs|fri|satur|sun)day)$`)
	// eventWord matches what a logger writes in place of a time when something has happened to it.
	eventWord = regexp.MustCompile(`(?i)\b(update|upgrade|change|adjust|sync|set\b|reset|restart|reboot|start|stop|pause|resume|error|fault|fail|alarm|warn|lost|offline|power|battery|calibrat|maintenance|note|comment|event|info)`)
	// lostTime matches what programs write for a time that they do not have.
	lostTime = regexp.MustCompile(`(?i)^(-|n/?a|na[nt]|null|none|#(n/a|\w+[!?]|#+)|invalid date)$`)
)

// isName reports whether a cell is surely no unit.
func isName(cell string) bool { return len(cell) > 1 && !unitCell.MatchString(cell) }

func isNameWithUnit(cell string) bool {
	first, _, _ := strings.Cut(cell, " ")
	return isName(cell) && isName(first) && nameWithUnit.MatchString(cell)
}

func areUnits(cells []string) bool {
	units, others := 0, 0
	for _, cell := range cells {
		if unitCell.MatchString(cell) {
			units++
		} else if len(cell) > 1 {
			others++
		}
	}
	return units > 0 && units >= others
}

// mayBeEvent reports whether a cell in the column of the times could tell of something that happened. Some also head times, as "Start" does.
func mayBeEvent(cell string) bool {
	return !timeHeading.MatchString(cell) && (eventWord.MatchString(cell) || strings.Contains(cell, " ") && !timeWord.MatchString(cell))
}
