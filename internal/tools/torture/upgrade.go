package torture

import (
	"cmp"
	"context"
	"fmt"
)

// upgrade takes each node in turn to the next program, back, and forward again. Then it finalizes, and restarts each once more.
// The other nodes must serve throughout.
func (l *lap) upgrade(ctx context.Context) error {
	next := cmp.Or(l.NextProgram, l.Program)
	for _, program := range []string{next, l.Program, next} {
		if err := l.roll(ctx, program); err != nil {
			return err
		}
	}
	l.logf("finalize the upgrade")
	// The last node registers its release just after it starts.
	if err := eventually(ctx, "finalize", func() error { return l.command(ctx, "upgrade", "finalize", "--cluster", l.dir) }); err != nil {
		return err
	}
	return l.roll(ctx, next)
}

func (l *lap) roll(ctx context.Context, program string) error {
	for _, i := range l.random.Perm(len(l.nodes)) {
		n := l.nodes[i]
		if err := l.step(ctx, fmt.Sprintf("stop %v, to run %s", n, program), n.terminate); err != nil {
			return err
		}
		for _, other := range l.others(n) {
			l.expectService(ctx, other, device(l.random.IntN(devices)))
		}
		n.Argv[0] = program
		if err := l.heal(ctx); err != nil {
			return err
		}
	}
	return nil
}
