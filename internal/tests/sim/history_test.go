package sim

import (
	"strings"
	"testing"
)

func TestTheCheckerFindsEachAnomaly(t *testing.T) {
	x, y := object{device: 1}, object{device: 2}
	write := func(r *record, outcome fate, objects ...object) *operation {
		op := r.begin(0, objects...)
		op.fate = outcome
		if outcome == acknowledged {
			op.ended = r.moment()
		}
		return op
	}
	read := func(r *record, inX, inY []int) *operation {
		op := r.begin(0)
		op.found, op.ended = []observation{{object: x, ids: inX}, {object: y, ids: inY}}, r.moment()
		return op
	}
	for _, test := range []struct {
		name, want string
		play       func(*record) (final *operation)
	}{
		{"a doubtful write that lands late", "", func(r *record) *operation {
			write(r, doubtful, x, y)
			read(r, nil, nil)
			return read(r, []int{0}, []int{0})
		}},
		{"a lost write", "is lost", func(r *record) *operation {
			write(r, acknowledged, x)
			return read(r, nil, nil)
		}},
		{"a refused write that lands", "was refused", func(r *record) *operation {
			write(r, refused, x)
			return read(r, []int{0}, nil)
		}},
		{"a write applied twice", "twice", func(r *record) *operation {
			write(r, acknowledged, x)
			return read(r, []int{0, 0}, nil)
		}},
		{"half a transaction", "only some", func(r *record) *operation {
			write(r, doubtful, x, y)
			return read(r, []int{0}, nil)
		}},
		{"a stale read", "no serial order", func(r *record) *operation {
			write(r, acknowledged, x)
			read(r, nil, nil)
			return read(r, []int{0}, nil)
		}},
		{"a torn read", "no serial order", func(r *record) *operation {
			write(r, doubtful, x, y)
			read(r, []int{0}, nil)
			return read(r, []int{0}, []int{0})
		}},
		{"a read that goes back", "no serial order", func(r *record) *operation {
			write(r, doubtful, x)
			read(r, []int{0}, nil)
			read(r, nil, nil)
			return read(r, []int{0}, nil)
		}},
		{"a read that skips a write", "whose writes were", func(r *record) *operation {
			write(r, doubtful, x)
			write(r, doubtful, x)
			read(r, []int{1}, nil)
			return read(r, []int{0, 1}, nil)
		}},
	} {
		var r record
		err := r.check(test.play(&r))
		if (err == nil) != (test.want == "") || (err != nil && !strings.Contains(err.Error(), test.want)) {
			t.Errorf("%s: the checker says %v, want %q", test.name, err, test.want)
		}
	}
}
