package sql

import (
	"context"
	"iter"
	"slices"

	"shoal/internal/sql/bind"
	"shoal/internal/sql/exec"
	"shoal/internal/sql/plan"
	"shoal/internal/system/cpu"
	"shoal/internal/values/types"
)

// keptRowBytes is what a kept row costs, besides its values.
const keptRowBytes = 24

// keptResult is what one of the statement's bind.Change.Kept has given so far.
type keptResult struct {
	rows [][]types.Value
	// resume and stop are set if it runs as a coroutine, which pauses after each batch.
	resume func() (struct{}, bool)
	stop   func()
	// done says that there are no more rows, and failure why, if it is not their end.
	done    bool
	failure error
}

// keptPrograms returns those of bind.Change.Kept. One that reads another, which comes before it, makes its calls too.
func keptPrograms(parts []plan.Node) []*program {
	programs := plan.Map(parts, newProgram)
	for _, p := range programs {
		plan.Visitor{Node: func(n plan.Node) {
			if virtual, ok := n.(*plan.Virtual); ok {
				position, isKept := bind.KeptPosition(virtual.Name)
				p.changesSession = p.changesSession || isKept && programs[position].changesSession
			}
		}}.WalkNode(p.logical)
	}
	return programs
}

// keptRows is exec.Env.Growing for the statement's bind.Change.Kept. Each runs when it is first needed,
// and if it changes the session, only as far as some reader gets.
func (x *execution) keptRows(name string, have int, whole bool) (_ [][]types.Value, claimed bool, _ error) {
	position, claimed := bind.KeptPosition(name)
	if !claimed {
		return nil, false, nil
	}
	k := x.kept[position]
	if k == nil {
		k = x.startKept(position, whole)
	}
	for !k.done && (whole || len(k.rows) == have) {
		// Each query that is under way has a meter of its own.
		meter := x.env.Meter
		k.resume()
		x.env.Meter = meter
	}
	if len(k.rows) == have || whole {
		return k.rows, true, k.failure
	}
	return k.rows, true, nil
}

func (x *execution) startKept(position int, whole bool) *keptResult {
	k, p := &keptResult{}, x.change.kept[position]
	if x.kept == nil {
		x.kept = map[int]*keptResult{}
	}
	x.kept[position] = k
	// Another of the statement's queries is under way, whose Env must stay as it is.
	outer := x.runEnv
	_, k.failure = x.queryEnv(p)
	env := x.runEnv
	if x.runEnv = outer; k.failure != nil {
		return k
	}
	if whole || !p.changesSession {
		x.computeKept(k, p, &env, func(struct{}) bool { return true })
		return k
	}
	env.InParts = true
	k.resume, k.stop = iter.Pull(func(pause func(struct{}) bool) { x.computeKept(k, p, &env, pause) })
	return k
}

func (x *execution) computeKept(k *keptResult, p *program, env *exec.Env, pause func(struct{}) bool) {
	defer func() { k.done = true }()
	compiled, err := x.compile(p)
	if err != nil {
		k.failure = err
		return
	}
	defer x.holdForCalls(p)()
	k.failure = compiled.Run(x.ctx, env, func(found [][]types.Value) error {
		for _, row := range found {
			if err := x.session.charge(keptRowBytes + types.RowFootprint(row)); err != nil {
				return err
			}
			k.rows = cpu.Append(k.rows, slices.Clone(row))
		}
		meter := x.env.Meter
		defer func() { x.env.Meter = meter }()
		if !pause(struct{}{}) {
			return context.Canceled
		}
		return nil
	})
}

// dropKept forgets the kept rows, and gives up those that nobody has asked for.
func (x *execution) dropKept() {
	meter := x.env.Meter
	for _, k := range x.kept {
		if k.stop != nil {
			k.stop()
		}
	}
	x.kept, x.env.Meter = nil, meter
}
