package segments

import (
	"shoal/internal/system/monitor"
)

// AddMetrics registers the service's own.
func (s *Service) AddMetrics(m *monitor.Monitor) {
	found := func(read func(*Findings) int) func() float64 {
		return func() float64 {
			if last := s.findings.Load(); last != nil {
				return float64(read(last))
			}
			return 0
		}
	}
	m.Gauge("shoal_segment_bytes", "The size of this node's copies of sealed history.", func() float64 { return float64(s.Bytes()) })
	m.Gauge("shoal_segments_lacking_copies", "Segments with too few sound copies. One node counts them for the cluster.", found(func(f *Findings) int { return f.Short }))
	m.Gauge("shoal_segments_unavailable", "Segments with no sound copy on a node that answers, or in the bucket. One node counts them for the cluster.", found(func(f *Findings) int { return len(f.Lost) + len(s.archiveTrouble().Missing) + len(s.archive.Damaged()) }))
	m.Counter("shoal_segment_copied_bytes_total", "What this node has fetched to repair or move segments.", func() float64 { return float64(s.copiedBytes.Load()) })
	m.Gauge("shoal_archive_failing", "1 while this node cannot use the bucket of old history.", func() float64 { return float64(min(1, len(s.archiveTrouble().Failure))) })
	m.Gauge("shoal_archive_unclaimed_bytes", "What stays in the bucket only because another copy of the cluster may need it. One node counts it for the cluster.", func() (sum float64) {
		for _, bytes := range s.archiveTrouble().Unclaimed {
			sum += float64(bytes)
		}
		return sum
	})
	m.Gauge("shoal_archive_cache_bytes", "The size of this node's cache of the bucket.", func() float64 { return float64(s.archive.CacheBytes()) })
	m.Counter("shoal_archive_uploaded_bytes_total", "What this node has put in the bucket.", func() float64 { return float64(s.archive.Uploaded.Load()) })
	m.Counter("shoal_archive_fetched_bytes_total", "What this node's reads have needed of the bucket.", func() float64 { return float64(s.archive.Fetched.Load()) })
	m.Counter("shoal_seal_mismatches_total", "Seals that were called off because a range's voters had different readings.", func() float64 { return float64(s.mismatches.Load()) })
}
