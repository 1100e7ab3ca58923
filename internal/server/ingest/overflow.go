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
// If the post has none, they go to backend.StrayHost.
func (s *Saver) keepRefused(ctx context.Context, p *Post, stream backend.ReadingStream, piece *lineproto.Batch, rejections []backend.Rejection) ([]backend.Rejection, error) {
	refused := backend.CountRefused(rejections)
	if piece.Last && len(piece.MissingTables) == 0 && (refused == 0 || refused == len(piece.Readings)+piece.InParts && p.CanBeResent()) {
		return rejections, nil
	}
	if piece.Parts == nil || refused == 0 {
		return s.keepRefusedOf(ctx, p, piece.Readings, rejections)
	}
	// Only a write of one part tells which of its readings are refused. The others are repeats, and add nothing.
	rejections = nil
	for part, err := range piece.Parts {
		var own []backend.Rejection
		if err == nil {
			own, err = stream.Write(ctx, part)
		}
		if err == nil {
			own, err = s.keepRefusedOf(ctx, p, part, own)
		}
		if err != nil {
			return nil, err
		}
		rejections = append(rejections, own...)
	}
	return rejections, nil
}

func (s *Saver) keepRefusedOf(ctx context.Context, p *Post, readings []backend.Reading, rejections []backend.Rejection) ([]backend.Rejection, error) {
	p.noteHosts(readings, rejections)
	rejections, err := s.rewrite(ctx, p, rejections, func(reading *backend.Reading) {
		backend.Reject(reading, backend.RejectedNewSensor, "")
	})
	if err != nil {
		return nil, err
	}
	return s.rewrite(ctx, p, rejections, func(reading *backend.Reading) {
		plant, line, device := reading.Device.Names()
		if host, hasHost := p.hosts[plant]; hasHost {
			reading.Device = host
			backend.Lodge(reading, backend.RejectedStrayDevice, "", line, device)
		} else {
			reading.Device = backend.StrayHost
			backend.Lodge(reading, backend.RejectedStrayPlant, "", plant, line, device)
		}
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

// rewrite writes the refused readings again as mark changes them. Their new rejections take the place of the old.
func (s *Saver) rewrite(ctx context.Context, p *Post, rejections []backend.Rejection, mark func(*backend.Reading)) ([]backend.Rejection, error) {
	var readings []backend.Reading
	rejections = slices.DeleteFunc(rejections, func(r backend.Rejection) bool {
		if r.Refused == nil {
			return false
		}
		mark(r.Refused)
		readings = append(readings, *r.Refused)
		return true
	})
	if len(readings) == 0 {
		return rejections, nil
	}
	further, err := s.Writer.WriteReadings(ctx, readings, backend.WriteOptions{By: p.Author(), Since: p.Snapshot.Stamp, ReturnsRefused: true})
	p.noteHosts(readings, further)
	return append(rejections, further...), err
}
