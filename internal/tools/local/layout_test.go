package local

import (
	"slices"
	"testing"

	"shoal/internal/network/pki"
)

// A connection that has been passed on ends with another node than the one that it was made to.
func TestNoNodePassesItsClientsOnUnlessItIsAskedTo(t *testing.T) {
	for setting, want := range map[string]bool{"": false, "false": false, "true": true} {
		t.Setenv("SHOAL_PASS_CLIENTS", setting)
		for _, nodes := range []int{3, 128, 10_000} {
			argv := (&layout{Nodes: nodes}).node(0, pki.Credentials{}).Argv
			if slices.Contains(argv, "--pass-clients") != want {
				t.Errorf("with the setting %q, one of %d nodes runs %q", setting, nodes, argv)
			}
		}
	}
}
