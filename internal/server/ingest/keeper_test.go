package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/server/lineproto"
	"shoal/internal/values/catalog"
)

func TestNoShortRetentionTakesStraysFromTheirSender(t *testing.T) {
	for period, keeps := range map[time.Duration]bool{0: true, leastRetention: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			saver, p, batch := &Saver{}, &Post{}, &lineproto.Batch{MissingTables: []string{"power"}}
			p.Itemized, p.Tables = true, &catalog.Catalog{Tables: map[string]*catalog.Table{catalog.ReadingsTable: {ID: 1, Rejected: 2, Text: 3}}}
			p.Tables.SetRetention(2, catalog.NewRetention(period, 0))
			saver.strayKeeper(p, batch)
			time.Sleep(2 * defaultTableWait)
			if keeper := saver.strayKeeper(p, batch); keeper != nil != keeps {
				t.Errorf("with a retention of %v, the keeper is %v", period, keeper)
			}
		})
	}
}
