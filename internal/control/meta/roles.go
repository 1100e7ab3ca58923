package meta

import (
	"context"

	"shoal/internal/values/topology"
)

// SetRoles replaces the table of servers and relays. It needs cluster version 7.
func (c *Client) SetRoles(ctx context.Context, table *topology.Roles) error {
	_, err := c.run(ctx, command{Roles: table})
	return err
}

func (s *state) setRoles(table *topology.Roles) {
	view := s.revise()
	view.Roles, view.rolesRevision = table, view.Revision
}
