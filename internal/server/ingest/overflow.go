package ingest

import (
	"context"
	"slices"

	"shoal/internal/contract/backend"
	"shoal/internal/server/lineproto"
	"shoal/internal/values/keys"
)

// keepRefused is for a post with no timestamps, which cannot be sent again once some of it is saved. It keeps as rejected the readings
// of a piece that there was no memory for, and returns what has then become of the piece's.
//
// A rejected reading takes lasting memory only for its device. So those of a new device go to a known one, which has the same plant and thus the same readers.
func (s *Saver) keepRefused(ctx context.Context, p *Post, piece *lineproto.Batch, rejections []backend.Rejection) ([]backend.Rejection, error) {
	refused := backend.CountRefused(rejections)
	if piece.Last && len(piece.MissingTables) == 0 && (refused == 0 || refused == len(piece.Readings) && p.CanBeResent()) {
		return rejections, nil
	}
	p.noteHosts(piece.Readings, rejections)
	rejections, err := s.rewrite(ctx, p, rejections, func(reading *backend.Reading) bool {
		backend.Reject(reading, backend.RejectedNewSensor, "")
		return true
	})
	if err != nil {
		return nil, err
	}
	return s.rewrite(ctx, p, rejections, func(reading *backend.Reading) (hasHost bool) {
		plant, line, device := reading.Device.Names()
		backend.Lodge(reading, backend.RejectedStrayDevice, "", line, device)
		reading.Device, hasHost = p.hosts[plant]
		return hasHost
	})
}

// noteHosts takes some readings that have been written, and their rejections.
func (p *Post) noteHosts(readings []backend.Reading, rejections []backend.Rejection) {
	taken := map[keys.Key]int{}
	for i := range readings {
		taken[readings[i].Device]++
	}
	for _, r := range rejections {
		if r.Refused != nil {
			taken[r.Refused.Device]--
		}
	}
	if p.hosts == nil {
		p.hosts = map[string]keys.Key{}
	}
	for device, count := range taken {
		if plant, _, _ := device.Names(); count > 0 {
			p.hosts[plant] = max(p.hosts[plant], device)
		}
	}
}

// rewrite writes the refused readings again as mark changes them, if that returns true. Their new rejections take the place of the old.
func (s *Saver) rewrite(ctx context.Context, p *Post, rejections []backend.Rejection, mark func(*backend.Reading) bool) ([]backend.Rejection, error) {
	var readings []backend.Reading
	rejections = slices.DeleteFunc(rejections, func(r backend.Rejection) bool {
		if r.Refused == nil || !mark(r.Refused) {
			return false
		}
		readings = append(readings, *r.Refused)
		return true
	})
	if len(readings) == 0 {
		return rejections, nil
	}
	further, err := s.Writer.WriteReadings(ctx, readings, backend.WriteOptions{Since: p.Snapshot.Stamp, ReturnsRefused: true})
	p.noteHosts(readings, further)
	return append(rejections, further...), err
}
