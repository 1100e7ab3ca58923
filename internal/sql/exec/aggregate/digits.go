package aggregate

import "shoal/internal/values/types"

// digits counts the memory of an accumulator's long numerics, and paces the work on them.
type digits struct {
	spec  Spec
	bytes int
}

// replace notes that the accumulator holds one numeric in the place of another.
func (d *digits) replace(old, now types.Decimal) error {
	before, after := types.NewNumeric(old).Expansion(), types.NewNumeric(now).Expansion()
	d.bytes += after - before
	return d.note(d.bytes, after)
}

// note is given the bytes in all, and those of the numeric that has just been worked out.
func (d *digits) note(total, latest int) error {
	const slowBytes = 256
	if latest == 0 {
		return nil
	}
	if err := d.spec.Hold(total); err != nil || latest < slowBytes {
		return err
	}
	return d.spec.Yield()
}

// numericResults is results for states whose results may be long numerics.
func numericResults[T any](d *digits, out *types.Vector, states []T, result func(*T) (types.Value, error)) error {
	total := d.bytes
	return results(out, states, func(state *T) (types.Value, error) {
		value, err := result(state)
		if err != nil {
			return value, err
		}
		total += value.Expansion()
		return value, d.note(total, value.Expansion())
	})
}
