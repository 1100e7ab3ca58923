package workload

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Argument is a value that a query's text asks for by a placeholder.
type Argument int

// The arguments. ArgumentFrom and ArgumentTo are the window's ends, both
// inclusive; the others are names.
const (
	ArgumentPlant Argument = iota
	ArgumentLine
	ArgumentDevice
	ArgumentSensor
	ArgumentFirstDevice
	ArgumentLastDevice
	ArgumentFirstPlant
	ArgumentLastPlant
	ArgumentFrom
	ArgumentTo
)

// Template is a query's text cut at its placeholders: Text[0], Arguments[0],
// Text[1] and so on. Text has one more element than Arguments.
type Template struct {
	Text      []string
	Arguments []Argument
}

// Templates holds a query's two spellings. They differ only where the text
// says {window COLUMN}.
type Templates struct {
	// Prepared compares the column with now(), and leaves WindowLength in the
	// text for the caller to replace.
	Prepared Template
	// Pasted has the column BETWEEN {from} AND {to}.
	Pasted Template
}

// WindowLength stands for the window's length in a Prepared template.
const WindowLength = "<window length>"

// ParseTemplate finds the placeholders in a query's text.
func ParseTemplate(sql string) (Templates, error) {
	window := regexp.MustCompile(`\{window ([^{}]+)\}`)
	if window.MatchString(sql) == (strings.Contains(sql, "{from}") && strings.Contains(sql, "{to}")) {
		return Templates{}, errors.New("sql must have either {window COLUMN} or both {from} and {to}")
	}
	prepared, err := cut(window.ReplaceAllString(sql, "$1 > now() - interval '"+WindowLength+"'"))
	if err != nil {
		return Templates{}, err
	}
	pasted, err := cut(window.ReplaceAllString(sql, "$1 BETWEEN {from} AND {to}"))
	return Templates{Prepared: prepared, Pasted: pasted}, err
}

func cut(sql string) (Template, error) {
	names := []string{"{plant}", "{line}", "{device}", "{sensor}",
		"{first_device}", "{last_device}", "{first_plant}", "{last_plant}", "{from}", "{to}"}
	placeholder := regexp.MustCompile(`\{[a-z_]+\}`)
	template := Template{Text: placeholder.Split(strings.TrimSpace(sql), -1)}
	for _, name := range placeholder.FindAllString(sql, -1) {
		index := slices.Index(names, name)
		if index < 0 {
			return Template{}, fmt.Errorf("unknown placeholder %s; there are %s", name, strings.Join(names, " "))
		}
		template.Arguments = append(template.Arguments, Argument(index))
	}
	return template, nil
}
