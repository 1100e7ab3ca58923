package segments

import (
	"context"

	"shoal/internal/system/wait"
)

// Sensors go to the disk once a range's idle ones take a part in idleShare of SealBytes, since reading them is slower there.
const idleShare = 32

// evictIdle has the led ranges' idle sensors leave memory, until ctx ends. A range that is no longer written would not do so by itself.
func (s *Service) evictIdle(ctx context.Context) {
	for s.config.Tuning.IdleAge > 0 && wait.Tick(ctx, s.config.Tuning.SealAge) {
		for _, r := range s.ledRanges(ctx) {
			for _, c := range r.data.NextEvictions(s.Now()-s.config.Tuning.IdleAge.Microseconds(), s.config.Tuning.SealBytes/idleShare) {
				if err := s.proposeEncoded(ctx, r.ID, 0, c.Span, c.Encode(nil)); err != nil {
					s.note(ctx, "evicting idle sensors", r.ID, err)
					break
				}
			}
		}
	}
}
