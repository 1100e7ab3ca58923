package recovery_test

import (
	"testing"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/control/recovery"
	"shoal/internal/values/keys"
)

func TestALossIsDescribedUpToItsLastDeviceAndReading(t *testing.T) {
	from := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	span := keys.Span{Start: keys.Device("p", "l", "a"), End: keys.Device("p", "l", "b").Next()}
	lost := recovery.LostHistory{TableName: "readings", SegmentStatus: backend.SegmentStatus{Span: span, From: from + 7_000, To: from + 1_999_999, Bytes: 1024}}
	const want = "1 KiB of readings in [/p/l/a, /p/l/b], from 2026-01-01T00:00:00.007Z to 2026-01-01T00:00:01.999999Z"
	if got := lost.String(); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
