package httpapi

import (
	"net/http"

	"shoal/internal/server/ingest"
	"shoal/internal/values/catalog"
)

func (a *api) serveDestination(w http.ResponseWriter, r *http.Request, from caller) {
	current := from.Snapshot.Catalog
	table := current.Tables[r.URL.Query().Get("table")]
	writeJSON(w, http.StatusOK, ingest.Destination{Cluster: a.Cluster, MaxFuture: current.Settings.MaxFuture,
		TakesNumbers: table != nil && table.Kind == catalog.SeriesTable && table.Source == 0 && !table.HoldsText(),
		KeepsBriefly: ingest.KeepsBriefly(current, current.Tables[catalog.ReadingsTable])})
}
