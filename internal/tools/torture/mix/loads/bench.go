package loads

import (
	"context"
	"fmt"
	"strings"

	"shoal/internal/tools/torture/mix/traffic"
	"shoal/internal/tools/torture/runner"
)

// newBench runs the store's own benchmark, which checks its answers and audits its writes, beside the faults.
func newBench(r *traffic.Run) *traffic.Work {
	var bench *runner.Bench
	return &traffic.Work{
		Prepare: func(ctx context.Context) (err error) { // Its fleet must be loaded before the first fault.
			bench, err = r.StartBench(ctx, append([]string{"--seed", fmt.Sprint(r.Seed), "--duration", r.Duration.String()}, strings.Fields(r.BenchFlags)...)...)
			return err
		},
		Finish: func(context.Context) error {
			if report, err := bench.Wait(); err != nil {
				r.Violate("bench", "%v %q", err, report.WrongExamples)
			}
			return nil
		},
	}
}
