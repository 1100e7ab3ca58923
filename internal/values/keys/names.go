package keys

import "shoal/internal/values/sqlstate"

// MaxNameBytes bounds the name of a plant, line, device or sensor.
const MaxNameBytes = 1024

// CheckNames refuses a plant, line, device or sensor name that is too long.
func CheckNames[Name string | []byte](names ...Name) error {
	for _, name := range names {
		if len(name) > MaxNameBytes {
			return sqlstate.Errorf(sqlstate.PastLimit, "the name that starts %q has %d bytes; the limit is %d",
				string(name[:32]), len(name), MaxNameBytes)
		}
	}
	return nil
}
