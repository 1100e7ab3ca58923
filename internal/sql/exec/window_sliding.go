package exec

import (
	"slices"

	"shoal/internal/sql/plan"
)

// slidingWindow is a window whose input comes in order, and whose calls look only so many rows behind and ahead.
// It holds a few batches at a time, which stay in the processor's cache.
type slidingWindow struct {
	*window
	behind, ahead int
	// done counts the rows that are held and have been handed on.
	done int
	next sink
}

// reachOf returns how far some calls look, if they are all lag or lead by a short distance.
func reachOf(calls []plan.WindowCall) (behind, ahead int, ok bool) {
	for _, c := range calls {
		distance := int64(1)
		if c.Func != plan.Lag && c.Func != plan.Lead || plan.ExprTraits(c.Args...).Volatile {
			return 0, 0, false
		}
		if len(c.Args) > 1 {
			constant, ok := c.Args[1].(plan.Const)
			if distance = constant.Value.Int(); !ok || distance < 0 || distance > batchRows {
				return 0, 0, false
			}
		}
		if c.Func == plan.Lag {
			behind = max(behind, int(distance))
		} else {
			ahead = max(ahead, int(distance))
		}
	}
	return behind, ahead, true
}

// isScanOrder reports whether n's rows are sure to come in the order of some keys, as those of a scan do.
func isScanOrder(n plan.Node, keys []plan.SortKey, r *replica) bool {
	switch n := n.(type) {
	case *plan.Filter:
		return isScanOrder(n.Input, keys, r)
	case *plan.Project:
		return isScanOrder(n.Input, plan.Map(keys, func(key plan.SortKey) plan.SortKey {
			if i := slices.IndexFunc(n.Columns, func(p plan.Projection) bool { return plan.Expr(p.Column()) == key.Expr }); i >= 0 {
				key.Expr = n.Columns[i].Expr
			}
			return key
		}), r)
	case *plan.ReadingScan:
		takes := func(c plan.Column, hasOneValue bool) bool {
			if len(keys) > 0 && keys[0].Expr == plan.Expr(c) && !keys[0].Descending {
				keys = keys[1:]
				return true
			}
			return hasOneValue
		}
		return !n.Backward && takes(n.Devices.Number, r.single) && takes(n.Sensor, hasOneSensor(&n.Series)) && takes(n.Time, false) && len(keys) == 0
	}
	return false
}

func hasOneSensor(n *plan.Series) bool {
	return slices.ContainsFunc(plan.Conjuncts(n.Sensors), func(e plan.Expr) bool {
		equal, ok := e.(*plan.Compare)
		return ok && equal.Op == plan.Equal && equal.Left == plan.Expr(n.Sensor) && plan.ExprTraits(equal.Right).Constant()
	})
}

func (w *slidingWindow) run(next sink) error {
	w.sorter.clear()
	w.done, w.next = 0, next
	if err := w.sorter.input.run(w); err != nil {
		return err
	}
	return w.handOn(w.sorter.n)
}

func (w *slidingWindow) push(r rows) error {
	s := w.sorter
	if err := s.push(r); err != nil || s.n < batchRows+4*(w.behind+w.ahead) {
		return err
	}
	if err := w.handOn(s.n - w.ahead); err != nil {
		return err
	}
	s.keepLast(w.behind + w.ahead)
	w.done = w.behind
	return nil
}

// handOn pushes the rows up to an end.
func (w *slidingWindow) handOn(end int) error {
	if w.done == end {
		return nil
	}
	w.sorter.inOrder = true
	if err := w.computeAll(); err != nil {
		return err
	}
	return w.pushSome(w.x, w.done, end, w.next)
}
