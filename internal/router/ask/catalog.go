package ask

import "shoal/internal/values/catalog"

// NewestCatalog returns the newest that the node has, without waiting.
func (a *Asker) NewestCatalog() *catalog.Catalog { return a.config.Catalogs.Catalog() }
