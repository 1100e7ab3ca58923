package memory

import (
	"cmp"
	"strings"
	"testing"

	"shoal/internal/values/sqlstate"
)

const mib = 1 << 20

// fill reserves pieces of a size until one is refused.
func fill(b *Budget, user string, piece int64) (held []*Reservation, refusal error) {
	for {
		r := b.Reserve(Queries, user)
		if err := r.Resize(piece); err != nil {
			return held, err
		}
		held = append(held, &r)
	}
}

func TestOneUserLeavesRoomForOthersAndForSmallWork(t *testing.T) {
	b := New(1000 * mib)
	first, err := fill(b, "reports", 10*mib)
	if len(first) != 46 || !sqlstate.Is(err, sqlstate.Overloaded) || !strings.Contains(err.Error(), "chiefly for queries") {
		t.Errorf("the first user got %d pieces, and then %v", len(first), err)
	}
	second, _ := fill(b, "panel", 10*mib)
	small, _ := fill(b, "reports", mib)
	if len(second) != 16 || len(small) != 20 {
		t.Errorf("the second user got %d pieces, and small work %d", len(second), len(small))
	}
	tiny := b.Reserve(Queries, "reports")
	if err := tiny.Resize(stepBytes - 1); err != nil {
		t.Error(err)
	}
	for _, r := range append(append(first, second...), small...) {
		r.Release()
	}
	if b.reserved != 0 || len(b.byUser) != 0 || b.Usage().Work[Queries] != 0 {
		t.Errorf("%d bytes are left, for %v", b.reserved, b.byUser)
	}
}

func TestWhatCanNeverFitIsPastALimit(t *testing.T) {
	r := New(1000*mib).Reserve(Posts, "gateway")
	if err := r.Resize(500 * mib); !sqlstate.Is(err, sqlstate.PastLimit) || r.Bytes() != 0 {
		t.Errorf("got %v, holding %d", err, r.Bytes())
	}
}

func TestAnIdleNodeDoesNotAdviseToTryAgain(t *testing.T) {
	b := New(1000 * mib)
	own, r := b.Reserve(Results, "reports"), b.Reserve(Queries, "reports")
	err := own.Resize(3 * mib)
	for err == nil {
		err = r.Grow(stepBytes)
	}
	if !sqlstate.Is(err, sqlstate.PastLimit) {
		t.Error(err)
	}
}

func TestARequestIsNotAdvisedToWaitForItself(t *testing.T) {
	owner := &Owner{Budget: New(1000 * mib), User: "reports"}
	first, second := owner.Reserve(Results), owner.Reserve(Queries)
	if err := cmp.Or(first.Resize(400*mib), second.Resize(400*mib)); first.Bytes() == 0 || !sqlstate.Is(err, sqlstate.PastLimit) {
		t.Error(err)
	}
}

type fullCache struct{ limit int64 }

func (c *fullCache) Bytes() int64         { return c.limit }
func (c *fullCache) SetLimit(bytes int64) { c.limit = bytes }

func TestGrowingDataShrinksCachesAndThenFillsTheNode(t *testing.T) {
	b, cache := New(1000*mib), new(fullCache)
	b.AddCache(cache, 400*mib)
	for _, step := range []struct {
		data, cache int64
		pressure    Pressure
	}{{100, 400, Roomy}, {350, 350, Roomy}, {450, 250, Crowded}, {600, 100, Full}, {900, 20, Full}, {100, 400, Roomy}} {
		b.update(1000*mib, 0, false)
		b.update(1000*mib, step.data*mib+cache.limit, true)
		if got := (cache.limit + mib/2) / mib; got != step.cache || b.Pressure() != step.pressure {
			t.Errorf("with %d MiB of data, the cache has %d and the pressure is %d", step.data, got, b.Pressure())
		}
		r := b.Reserve(Posts, "gateway")
		if err := r.Resize(50 * mib); err != nil {
			t.Errorf("with %d MiB of data: %v", step.data, err)
		}
		r.Release()
	}
}

type emptyCache struct{ fullCache }

func (*emptyCache) Bytes() int64 { return 0 }

func TestAnEmptyCacheLendsMostOfItsPart(t *testing.T) {
	b, full, empty := New(1000*mib), new(fullCache), new(emptyCache)
	b.AddCache(full, 700*mib)
	b.AddCache(empty, 700*mib)
	if b.update(1000*mib, 0, false); (full.limit+mib/2)/mib != 560 || (empty.limit+mib/2)/mib != 140 {
		t.Errorf("the full cache has %d MiB, and the empty one %d", full.limit/mib, empty.limit/mib)
	}
}

func TestDataCannotGrowIntoWhatWorkHolds(t *testing.T) {
	b := New(1000 * mib)
	r := b.Reserve(Transactions, "loader")
	if err := r.Resize(450 * mib); err != nil {
		t.Fatal(err)
	}
	b.update(1000*mib, (450+300)*mib, true)
	if b.Pressure() != Full {
		t.Errorf("beside the work, the pressure is %d", b.Pressure())
	}
	r.Release()
	b.update(1000*mib, 0, false)
	if b.Pressure() != Roomy {
		t.Errorf("after it, the pressure is %d", b.Pressure())
	}
}
