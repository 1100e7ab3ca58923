package torture

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// A bucket outlasts the share of the retention that freezing waits for, so most are frozen in pieces.
const (
	rollupBucket = 5 * time.Second
	bucketLength = int64(rollupBucket / fleetingStep)
)

// createRollup gives each of a bucket's readings a digit of its own, in base 4. So the sum says how often each is counted.
var createRollup = fmt.Sprintf(`CREATE MATERIALIZED VIEW torture_rollup WITH (timescaledb.continuous) AS
	SELECT plant, line, device, time_bucket('%g s', ts) AS bucket, sum(power(4, value::bigint %% %d)) AS digits FROM torture_fleeting GROUP BY 1, 2, 3, 4`,
	rollupBucket.Seconds(), bucketLength)

// rolled is what the roll-up of the fleeting readings must count.
type rolled struct {
	mutex sync.Mutex
	// saved says of each reading whether it is known to be. It only grows.
	saved []bool
}

func (r *rolled) noteSaved(first, end int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := int64(len(r.saved)); index < end; index++ {
		r.saved = append(r.saved, index >= first)
	}
}

// readRollup checks that the roll-up counts each acknowledged reading once, and no other twice, long after they were deleted.
func (l *lap) readRollup(ctx context.Context) {
	const checked, twice = int(10 * time.Minute / fleetingStep), 0x2aaa_aaaa_aaaa_aaaa
	f, n := &l.fleeting, l.anyNode()
	f.rolled.mutex.Lock()
	saved := f.rolled.saved
	f.rolled.mutex.Unlock()
	first := max(0, len(saved)-checked)
	result, err := n.query(ctx, fmt.Sprintf("SELECT bucket, count(*), bit_and(digits::bigint), bit_or(digits::bigint) FROM torture_rollup WHERE %s AND bucket >= %s GROUP BY 1",
		allDevices, timestamp(f.time(int64(first)).Truncate(rollupBucket))))
	if err != nil {
		return
	}
	missing := map[int64]int64{}
	for index := int64(first); index < int64(len(saved)); index++ {
		if saved[index] {
			missing[f.time(index).Truncate(rollupBucket).Unix()] |= 1 << (2 * (index % bucketLength))
		}
	}
	for _, row := range result.Rows {
		bucket, err := time.Parse(timeLayout, row[0])
		if err != nil || integer(row[1]) > devices || integer(row[3])&twice != 0 {
			l.violated("%v counts readings twice in a roll-up's bucket: %v", n, row)
		} else if integer(row[1]) == devices {
			missing[bucket.Unix()] &^= integer(row[2])
		}
	}
	for bucket, digits := range missing {
		if digits != 0 {
			l.violated("%v lacks acknowledged readings in the roll-up's bucket %s, whose digits are %x", n, timestamp(time.Unix(bucket, 0)), digits)
			break
		}
	}
	l.Count("reads of a roll-up")
}
