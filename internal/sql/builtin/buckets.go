package builtin

import "shoal/internal/values/types"

// Buckets is a call of time_bucket on a timestamp, with values for its other arguments that it is known to take.
type Buckets struct {
	Func *Function
	Args []types.Value
}

// End returns the start of the bucket after the one that holds a time. Far outside the calendar, each time is a bucket.
func (b Buckets) End(env *Env, time int64) int64 {
	g, _ := b.Func.grid(env, b.Args)
	if _, err := types.CheckTimestamp(time); err == nil {
		if end, err := g.end(time); err == nil {
			return end
		}
	}
	return time + 1
}

// AppendStarts appends the start of the bucket that holds each time.
func (b Buckets) AppendStarts(env *Env, dst, times []int64) []int64 {
	g, _ := b.Func.grid(env, b.Args)
	dst = append(dst, times...)
	g.starts(dst[len(dst)-len(times):], times)
	return dst
}
