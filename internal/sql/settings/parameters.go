package settings

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"shoal/internal/sql/pgcatalog"
	"shoal/internal/values/sqlstate"
	"shoal/internal/values/types"
)

// parameter is the definition of a session parameter.
type parameter struct {
	initial string
	// reported parameters are sent to the client whenever they change.
	reported bool
	// set is nil if the parameter cannot change.
	set setter
}

// setter checks a value, updates the fields that follow it, and returns it as SHOW will.
type setter func(v *Values, value string) (string, error)

const readCommitted = "read committed"

var parameters = map[string]parameter{
	"server_version":              {initial: "17.0", reported: true},
	"server_version_num":          {initial: "170000"},
	"server_encoding":             {initial: "UTF8", reported: true},
	"integer_datetimes":           {initial: "on", reported: true},
	"in_hot_standby":              {initial: "off", reported: true},
	"is_superuser":                {reported: true},
	"session_authorization":       {reported: true},
	"lc_collate":                  {initial: "C"},
	"lc_ctype":                    {initial: "C.UTF-8"},
	"default_table_access_method": {initial: "heap"},
	"max_identifier_length":       {initial: "63"},
	"max_index_keys":              {initial: "32"},
	"password_encryption":         {initial: "scram-sha-256"},
	"application_name":            {reported: true, set: setApplication},
	"search_path":                 {initial: `"$user", public`, reported: true, set: setSearchPath},
	"timezone":                    {initial: "UTC", reported: true, set: setZone},
	"client_encoding":             {initial: "UTF8", reported: true, set: setEncoding},
	"datestyle":                   {initial: "ISO, MDY", reported: true, set: setDateStyle},
	"intervalstyle":               {initial: "postgres", reported: true, set: only("postgres")},
	"bytea_output":                {initial: "hex", set: only("hex")},
	"extra_float_digits":          {initial: "1", set: only("1", "2", "3")},
	"client_min_messages":         {initial: "notice", set: setMessageLevel},
	statementTimeout:              {initial: inherited, set: setStatementTimeout},
	TransactionIsolation:          {set: setIsolation},
	TransactionReadOnly:           {set: setReadOnly},
	"transaction_deferrable":      {initial: "off", set: flag},

	"standard_conforming_strings":    {initial: "on", reported: true, set: only("on", "true")},
	"default_transaction_isolation":  {initial: readCommitted, set: setIsolation},
	"default_transaction_read_only":  {initial: "off", reported: true, set: setReadOnly},
	"default_transaction_deferrable": {initial: "off", set: flag},
	idleTimeout:                      {initial: inherited, set: setIdleTimeout},

	// No value of these can make a difference: Shoal takes no locks, compiles nothing,
	// has its own planner and no row security, and always waits for a majority.
	"work_mem":                        {initial: "512MB", set: anything},
	"plan_cache_mode":                 {initial: "auto", set: anything},
	"max_parallel_workers_per_gather": {initial: "0", set: anything},
	"row_security":                    {initial: "on", set: flag},
	"lock_timeout":                    {initial: "0", set: anything},
	"jit":                             {initial: "off", set: flag},
	"synchronous_commit":              {initial: "on", set: anything},
}

func anything(_ *Values, value string) (string, error) { return value, nil }

func only(allowed ...string) setter {
	return func(_ *Values, value string) (string, error) {
		value = strings.ToLower(value)
		if !slices.Contains(allowed, value) {
			return "", sqlstate.NotSupported("%q", value)
		}
		return value, nil
	}
}

func onOff(on bool) string {
	if on {
		return "on"
	}
	return "off"
}

func parseFlag(value string) (bool, error) {
	parsed, err := types.ParseText(types.Bool, value, nil)
	return parsed.Bool(), err
}

func flag(_ *Values, value string) (string, error) {
	on, err := parseFlag(value)
	return onOff(on), err
}

func setReadOnly(v *Values, value string) (_ string, err error) {
	v.ReadOnly, err = parseFlag(value)
	return onOff(v.ReadOnly), err
}

func setIsolation(v *Values, value string) (string, error) {
	v.Isolation = strings.ToLower(value)
	if !slices.Contains([]string{"read uncommitted", readCommitted, RepeatableRead, Serializable}, v.Isolation) {
		return "", fmt.Errorf("%q is not an isolation level", value)
	}
	return v.Isolation, nil
}

// zoneInterval starts the value of SET TIME ZONE INTERVAL, which counts east. The same
// text without it counts west.
const zoneInterval = "INTERVAL "

func setZone(v *Values, value string) (_ string, err error) {
	if text, ok := strings.CutPrefix(value, zoneInterval); ok {
		offset, err := types.ParseText(types.Interval, text, nil)
		if err != nil || offset.Interval().Months != 0 || offset.Interval().Days != 0 {
			return "", fmt.Errorf("%q is not an offset in hours and minutes", text)
		}
		value = types.FixedZone(offset.Interval().Micros).Name()
	}
	v.Zone, err = types.ParseZoneSetting(value)
	return v.Zone.Name(), err
}

func setEncoding(_ *Values, value string) (string, error) {
	switch strings.ToUpper(strings.Trim(value, "'")) {
	case "UTF8", "UTF-8", "UNICODE":
		return "UTF8", nil
	case "SQL_ASCII":
		return "SQL_ASCII", nil
	}
	return "", sqlstate.NotSupported("the encoding %q", value)
}

func setDateStyle(_ *Values, value string) (string, error) {
	for part := range strings.SplitSeq(strings.ToUpper(value), ",") {
		if !slices.Contains([]string{"ISO", "MDY", "US"}, strings.TrimSpace(part)) {
			return "", sqlstate.NotSupported("%q", value)
		}
	}
	return "ISO, MDY", nil
}

func setMessageLevel(v *Values, value string) (string, error) {
	value = strings.ToLower(value)
	if !slices.Contains([]string{"debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning", "error"}, value) {
		return "", fmt.Errorf("%q is not a message level", value)
	}
	v.HidesNotices, v.HidesWarnings = value == "warning" || value == "error", value == "error"
	return value, nil
}

// Months and years count at their longest, in days, so that a duration covers as many of the calendar's from any day.
const longestMonth, longestYear = 31, 366

// parseDuration reads an interval. A bare number other than 0 counts bareUnit, or is
// refused if that is empty.
func parseDuration(value, bareUnit string, least, most time.Duration) (time.Duration, error) {
	if number, err := strconv.ParseFloat(strings.TrimSpace(value), 64); err == nil && number != 0 {
		if bareUnit == "" {
			return 0, errors.New("it needs a unit, as in '30 days'")
		}
		value += " " + bareUnit
	}
	parsed, err := types.ParseText(types.Interval, value, nil)
	if err != nil {
		return 0, err
	}
	parts := parsed.Interval()
	if parts.Months < 0 {
		return 0, fmt.Errorf("%q has a negative number of months", value)
	}
	days := float64(parts.Months/12)*longestYear + float64(parts.Months%12)*longestMonth + float64(parts.Days)
	micros := days*float64(types.Day) + float64(parts.Micros)
	if micros != 0 && (micros < float64(least.Microseconds()) || micros > float64(most.Microseconds())) {
		return 0, fmt.Errorf("%q is outside the valid range (%s .. %s)", value, formatDuration(least), formatDuration(most))
	}
	return time.Duration(micros) * time.Microsecond, nil
}

// formatDuration uses the largest unit that leaves a whole number, as SHOW does.
func formatDuration(d time.Duration) string {
	if d == 0 {
		return "0"
	}
	units := []string{"d", "h", "min", "s", "ms"}
	for i, length := range []time.Duration{24 * time.Hour, time.Hour, time.Minute, time.Second, time.Millisecond} {
		if d%length == 0 {
			return strconv.FormatInt(int64(d/length), 10) + units[i]
		}
	}
	return strconv.FormatInt(d.Microseconds(), 10) + "us"
}

func setApplication(v *Values, value string) (string, error) {
	v.Application = strings.Clone(value)
	return value, nil
}

func setSearchPath(v *Values, value string) (_ string, err error) {
	v.Path, err = pgcatalog.ParseSearchPath(value)
	return value, err
}
