package catalog

import (
	"cmp"
	"time"
)

// DefaultIdleTimeout is how long a transaction may wait for its client, unless that is changed.
const DefaultIdleTimeout = 10 * time.Minute

// TimeoutSettings are the timeouts of a cluster or a user. One that is nil is inherited. What they
// point to never changes.
type TimeoutSettings struct {
	Statement, IdleInTransaction *time.Duration `json:",omitempty"`
}

// Timeouts are those that a session has unless it sets its own. 0 means none.
type Timeouts struct {
	Statement, IdleInTransaction time.Duration
}

// TimeoutsOf returns the timeouts of a user or a token. A token has the cluster's.
func (c *Catalog) TimeoutsOf(name string, isToken bool) Timeouts {
	var own TimeoutSettings
	if user := c.Users[name]; user != nil && !isToken {
		own = user.Timeouts
	}
	// A statement timeout ends runaway statements; that gain was not measured. There is none by default, since any figure would
	// break some backup or report. Set one for users, such as dashboards, whose statements are all short. See journal/scheduler.md.
	none, idle := time.Duration(0), DefaultIdleTimeout
	return Timeouts{
		Statement:         *cmp.Or(own.Statement, c.Settings.Timeouts.Statement, &none),
		IdleInTransaction: *cmp.Or(own.IdleInTransaction, c.Settings.Timeouts.IdleInTransaction, &idle),
	}
}
