package segments

import (
	"sync"
	"time"

	"shoal/internal/storage/archive"
	"shoal/internal/values/catalog"
)

// freeing watches the catalog for tables that give up readings.
type freeing struct {
	*env
	archive *archive.Archive

	mu sync.Mutex
	// catalog is the last that isFreeing saw, and freedAt when one last gave up readings.
	catalog *catalog.Catalog
	freedAt time.Time
}

// isFreeing reports whether a table has lately been dropped or has given up readings. Whoever did that expects the room.
func (fr *freeing) isFreeing() bool {
	now := fr.config.Meta.Catalog()
	fr.mu.Lock()
	defer fr.mu.Unlock()
	if before := fr.catalog; before != nil && before != now {
		for _, table := range before.Tables {
			if table.Kind == catalog.SeriesTable && (now.TableByID(table.ID) == nil || now.Retention(table.ID).Freed > before.Retention(table.ID).Freed) {
				fr.freedAt = time.Now()
			}
			if table.ArchiveAfter > 0 && now.TableByID(table.ID) == nil {
				fr.archive.ForgetCache()
			}
		}
	}
	fr.catalog = now
	return time.Since(fr.freedAt) < fr.config.Tuning.CensusEvery+2*fr.config.Tuning.Lifetime
}
