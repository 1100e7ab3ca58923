package exec

import (
	"context"
	"fmt"
	"time"

	"shoal/internal/sql/plan"
	"shoal/internal/system/memory"
	"shoal/internal/values/types"
)

// Explain describes how the query runs, a line at a time. With analyze it also runs it,
// and reports what each step did.
func (q *Query) Explain(ctx context.Context, env *Env, analyze bool) (_ []string, err error) {
	defer recoverBug(&err)
	p, err := q.program(ctx, env)
	if err != nil {
		return nil, err
	}
	root := p.plan
	held := env.Memory.Reserve(memory.Statements)
	defer held.Release()
	effort := plan.NewEffort(ctx, &held)
	if !analyze {
		return plan.Describe(effort, root, func(plan.Node) string { return "" })
	}
	done := profile{}
	tree, err := newQueryTree(ctx, env, root, done)
	if err != nil {
		return nil, err
	}
	start := time.Now()
	if err := tree.run(ctx, env, func([][]types.Value) error { return nil }); err != nil {
		return nil, err
	}
	elapsed := time.Since(start)
	lines, err := plan.Describe(effort, root, done.note)
	if err != nil {
		return nil, err
	}
	var ranges, nodes, rounds int
	for _, g := range tree.gathers {
		ranges, nodes, rounds = ranges+g.asked.Ranges, max(nodes, g.asked.Nodes), rounds+g.rounds
	}
	return append(lines,
		fmt.Sprintf("Asked: %s on %s in %s", counted(ranges, "range"), counted(nodes, "node"), counted(rounds, "round")),
		"Execution Time: "+milliseconds(elapsed),
	), nil
}

func counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}
