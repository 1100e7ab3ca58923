package importer

import (
	"cmp"
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/tools/vocabulary"
)

// partition is a folder such as sensor=flow. Programs that deal a table into those leave that column out of the files.
type partition struct{ heading, value string }

// periodValue matches a month, a day or a time in a folder's name.
var periodValue = regexp.MustCompile(`^(19|20)\d\d-?(0[1-9]|1[0-2])(-?[0-3]\d([- T]\d\d.*)?)?$`)

func partitionsOf(file string) (found []partition) {
	for folder := range strings.SplitSeq(filepath.ToSlash(filepath.Dir(file)), "/") {
		if heading, value, isOne := strings.Cut(folder, "="); isOne && heading != "" {
			found = append(found, partition{unescaped(heading), unescaped(value)})
		}
	}
	return found
}

func unescaped(name string) string {
	text, _ := url.PathUnescape(name) // What is no escape stands for itself.
	return cmp.Or(text, name)
}

// lostPartitions returns the partitions whose columns the file lacks.
func (s *sheet) lostPartitions() []partition {
	return slices.DeleteFunc(partitionsOf(s.file), func(p partition) bool { return matches(s.headings, p.heading) != nil })
}

// ignoredHeadings returns those of --ignore that are meant for the file's own columns.
func (s *sheet) ignoredHeadings() []string {
	return slices.DeleteFunc(slices.Clone(s.Ignore), func(heading string) bool {
		return slices.ContainsFunc(s.lostPartitions(), func(p partition) bool { return p.heading == heading })
	})
}

// checkPartitions fails if a folder's name says something that would be lost. A column that a flag fills must have one value for all
// the files. isNeeded and mustAgree speak of the headings that are no column of the table.
func (s *sheet) checkPartitions(columns []pgconn.FieldDescription, isNeeded func(heading string) bool, mustAgree func(partition) bool) error {
	for _, p := range s.lostPartitions() {
		needed, agreed := isNeeded(p.heading), mustAgree(p)
		for _, column := range columns {
			if _, isMapped := s.Columns[column.Name]; !isMapped && matches([]string{p.heading}, column.Name) != nil {
				_, agreed = s.Constants[column.Name]
				needed = !agreed
			}
		}
		advice := fmt.Sprintf("write the files with that column in them, or import each folder by itself with a flag for the column, or give --ignore %q", p.heading)
		switch earlier, differs := s.differs(partitionValue(p.heading), p.value); {
		case slices.Contains(s.Ignore, p.heading):
		case needed:
			return ambiguous("only the name of a folder says that %s is %q; %s", p.heading, p.value, advice)
		case agreed && differs:
			return ambiguous("only the names of folders say that %s is %q here, and %q for %s; %s", p.heading, p.value, earlier.text, earlier.file, advice)
		}
	}
	return nil
}

// checkPartitionsOfReadings lets folders differ only in what each reading has anyway: parts of its time, and its names.
func (l *layout) checkPartitionsOfReadings() error {
	isNeeded := func(heading string) bool {
		namesSensor := slices.ContainsFunc(slices.Concat(usualHeadings[sensorColumn], vocabulary.SensorsBesideValue), func(usual string) bool { return vocabulary.Plain(usual) == vocabulary.Plain(heading) })
		isRestOfTime := l.lacksMinutes() && (isOneOf(heading, "minute") || isOneOf(heading, timeParts[hourPart].clear) && l.when[len(l.when)-1].format != wholeHourFormat)
		return isRestOfTime || l.wide && namesSensor || vocabulary.IsStatus(heading) || vocabulary.Truths(heading) != nil
	}
	var lacking []pgconn.FieldDescription
	var inTags []string
	for i, column := range l.columns[:timeColumn] {
		if l.TagPattern.Gives(i) {
			inTags = append(inTags, column.Name)
		} else {
			lacking = append(lacking, column)
		}
	}
	return l.checkPartitions(lacking, isNeeded, func(p partition) bool {
		isPeriod := vocabulary.KindOfTime(p.heading) != vocabulary.NoTime || isOneOf(p.heading, "dt quarter month week minute") ||
			periodValue.MatchString(p.value) && !vocabulary.IsIdentifier(p.heading)
		return !isPeriod && matches(inTags, p.heading) == nil
	})
}

// checkPartitionsOfRows lets folders differ in what the table has no column for, unless a flag may stand in for that.
func (s *sheet) checkPartitionsOfRows() error {
	return s.checkPartitions(s.columns, func(string) bool { return false }, func(p partition) bool {
		return len(s.Constants) > 0 && vocabulary.IsIdentifier(p.heading)
	})
}
