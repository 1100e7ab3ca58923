package client

import (
	"strings"

	"shoal/internal/values/quality"
)

// QualityCodes returns a table's option quality_codes.
func QualityCodes(definitions []Definition, table string) quality.Codes {
	for _, d := range definitions {
		for _, codes := range [...]quality.Codes{quality.DA, quality.UA} {
			if d.Kind == Setting && d.Name == table+".quality_codes" && strings.HasSuffix(d.Statement, "'"+string(codes)+"')") {
				return codes
			}
		}
	}
	return quality.Unstated
}
