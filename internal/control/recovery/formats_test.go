package recovery

import (
	"testing"

	"shoal/internal/control/segments"
	"shoal/internal/storage/segment"
	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	var s service
	wiretest.Pin(t,
		wiretest.Constants(t, "kindOrder", "kindSweep", "kindVouchFor"),
		wiretest.Shapes(s.obey, s.list, s.serveHistory, step[bool]{}, revival{}, salvageOrder{}, sweep{}, segments.Revival{}, segment.Ref{}, Vouching{}),
	)
}
