package client

import (
	"strings"

	"shoal/internal/values/quality"
)

// QualityCodes returns a table's option quality_codes.
func QualityCodes(definitions []Definition, table string) quality.Codes {
	return quality.Codes(textOption(definitions, table, "quality_codes"))
}

// GoodStatuses returns a table's option good_statuses.
func GoodStatuses(definitions []Definition, table string) quality.GoodList {
	return quality.GoodList(textOption(definitions, table, "good_statuses"))
}

func textOption(definitions []Definition, table, option string) string {
	for _, d := range definitions {
		if d.Kind == Setting && d.Name == table+"."+option {
			_, quoted, _ := strings.Cut(d.Statement, " SET ("+option+" = '")
			return strings.ReplaceAll(strings.TrimSuffix(quoted, "')"), "''", "'")
		}
	}
	return ""
}
