package mix

import (
	"context"
	"fmt"
	"strings"

	"shoal/internal/tools/torture/runner"
)

// newBench runs the store's own benchmark, which checks its answers and audits its writes, beside the faults.
func newBench(r *run) *work {
	var bench *runner.Bench
	return &work{
		prepare: func(ctx context.Context) (err error) { // Its fleet must be loaded before the first fault.
			bench, err = r.StartBench(ctx, append([]string{"--seed", fmt.Sprint(r.seed), "--duration", r.duration.String()}, strings.Fields(r.benchFlags)...)...)
			return err
		},
		finish: func(context.Context) error {
			if report, err := bench.Wait(); err != nil {
				r.violate("bench", "%v %q", err, report.WrongExamples)
			}
			return nil
		},
	}
}
