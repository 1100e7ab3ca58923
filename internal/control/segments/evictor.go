package segments

import (
	"context"

	"shoal/internal/system/wait"
)

// Sensors go to the disk once a range's idle ones take a part in idleShare of SealBytes, since reading them is slower there.
const idleShare = 32

// evictIdle has the led ranges' idle sensors leave memory, until ctx ends. A range that is no longer written would not do so by itself.
func (sl *sealer) evictIdle(ctx context.Context) {
	for sl.config.Tuning.IdleAge > 0 && wait.Tick(ctx, sl.config.Tuning.SealAge) {
		for _, r := range sl.ledRanges(ctx) {
			for _, c := range r.data.NextEvictions(sl.Now()-sl.config.Tuning.IdleAge.Microseconds(), sl.config.Tuning.SealBytes/idleShare) {
				if err := sl.proposeEncoded(ctx, r.ID, 0, c.Span, c.Encode(nil)); err != nil {
					sl.note(ctx, "evicting idle sensors", r.ID, err)
					break
				}
			}
		}
	}
}
