package builtin

import (
	"testing"

	"shoal/internal/types"
)

func TestEveryOverloadIsFoundByItsID(t *testing.T) {
	for name, overloads := range registry() {
		for _, d := range overloads {
			f, err := Resolve(name, sampleTypes(d.Args))
			if err != nil {
				t.Errorf("%s: %v", formatID(name, d.Args, nil), err)
				continue
			}
			found, err := Lookup(f.ID)
			if err != nil || found.ID != f.ID || found.Result != f.Result {
				t.Errorf("Lookup(%q) = %v, %v", f.ID, found, err)
			}
		}
	}
}

// sampleTypes replaces the pseudo-types of a declaration.
func sampleTypes(declared []types.Type) []types.Type {
	sample := make([]types.Type, len(declared))
	for i, t := range declared {
		if sample[i] = substitute(t, types.Int8); t == types.Any {
			sample[i] = types.Int8
		}
	}
	return sample
}
