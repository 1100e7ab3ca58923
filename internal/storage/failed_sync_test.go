package storage

import (
	"fmt"
	"strings"
	"testing"

	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/keyspace"
	"shoal/internal/system/durable/lossy"
)

// The start after the failure reads from the cache. Whatever it finds there, it must not rely on the disk to have.
func TestWhatAStoreFindsAfterAFailedSyncSurvivesAPowerCut(t *testing.T) {
	for _, kind := range []string{".log", "MANIFEST", ".sst", "recent/"} {
		for skipped := range 3 {
			t.Run(fmt.Sprint(kind, skipped), func(t *testing.T) {
				disk := lossy.New()
				r := must(openOn(disk, "data")).Create(statemachine.Part{ID: 1, Span: keyspace.Everything}, ignore).(*Range)
				check(t, save(r))
				left := skipped
				disk.FailSync(func(path string) bool {
					if strings.Contains(path, kind) {
						left--
					}
					return left < 0
				})
				for round := int64(0); r.store.Err() == nil; round++ {
					if round == 10 {
						t.Fatal("no sync has failed")
					}
					appendReadings(r, 1, steady(deviceA, epoch+round*3000*second, 3000))
					if save(r) == nil && r.store.db.Settle() == nil && r.store.Err() == nil {
						_ = r.store.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)
					}
				}
				_ = r.store.Close()

				s := must(openOn(disk, "data"))
				defer s.Close()
				want := must(countFrom(must(s.Recover())[0].Data.(*Range), 1, epoch))
				s.db.TestOnlyWaitForCleaning()
				found := recoverAll(t, must(disk.PowerCut()))[0]
				check(t, found.Damage)
				expectCount(t, found.Data.(*Range), 1, epoch, want)
			})
		}
	}
}
