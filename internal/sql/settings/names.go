package settings

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"

	"shoal/internal/values/catalog"
)

// The cluster settings that list names. They are written as a line of CSV.
const (
	Buckets         = "shoal.buckets"
	DatabaseAliases = "shoal.database_aliases"
)

func setNames(c *catalog.Catalog, setting, value string) error {
	names, err := parseNames(value)
	if err != nil {
		return explain(setting, err)
	}
	if names != nil {
		if err := c.CheckV7(setting); err != nil {
			return err
		}
	}
	if s := &c.Settings; setting == Buckets {
		for i, name := range names {
			names[i] = catalog.BucketName(name)
		}
		s.Buckets, s.BucketsOpenUntil = names, 0
	} else {
		s.DatabaseAliases = names
	}
	return nil
}

func parseNames(value string) (names []string, _ error) {
	reader := csv.NewReader(strings.NewReader(value))
	reader.TrimLeadingSpace, reader.FieldsPerRecord = true, -1
	lines, err := reader.ReadAll()
	for _, name := range slices.Concat(lines...) {
		if name = strings.TrimSpace(name); name == "" || slices.Contains(names, name) {
			continue
		}
		if names = append(names, name); len(names) > catalog.MaxNames || len(name) > catalog.MaxListedBytes {
			return nil, fmt.Errorf("it can have %d names, of up to %d bytes", catalog.MaxNames, catalog.MaxListedBytes)
		}
	}
	return names, err
}

// FormatNames returns the value of a setting that lists names.
func FormatNames(names []string) string {
	var line strings.Builder
	_ = csv.NewWriter(&line).WriteAll([][]string{names}) // A Builder never fails.
	return strings.TrimSuffix(line.String(), "\n")
}
