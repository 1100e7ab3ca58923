package serve

import "shoal/internal/contract/scan"

// Narrow implements scan.Narrower.
func (v *openView) Narrow(scope scan.Scope) {
	if narrower, ok := v.View.(scan.Narrower); ok {
		narrower.Narrow(scope)
	}
}
