package migrate

import (
	"context"
	"time"
)

// RaiseVersion returns the last step of a migration that has tried to read the rows since some time.
func RaiseVersion(config Config, unreadSince time.Time) func(context.Context) error {
	return (&Migration{config: config, unreadSince: unreadSince}).raiseVersion
}
