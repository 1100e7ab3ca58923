package wait

import (
	"context"
	"time"
)

var processStarted = time.Now()

// Uptime returns the monotonic time since the process started.
func Uptime() time.Duration { return time.Since(processStarted) }

// UntilTick returns the time until Uptime is next a multiple of period. Periodic jobs that keep
// to it share their wake-ups, which are most of what an idle node costs.
func UntilTick(period time.Duration) time.Duration { return period - Uptime()%period }

// Tick is Sleep until the next tick of period.
func Tick(ctx context.Context, period time.Duration) bool { return Sleep(ctx, UntilTick(period)) }
