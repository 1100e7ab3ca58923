package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"

	"shoal/internal/sql/claims"
	"shoal/internal/values/version"
)

// maxClaimsBytes has room for claims.Most.
const maxClaimsBytes = 48 * claims.Most

// serveClaims keeps a list for each table and each limit to plants, so that nobody claims a sensor that they may not write.
func (a *api) serveClaims(w http.ResponseWriter, r *http.Request, from caller) {
	if from.Snapshot.Catalog.ClusterVersion < version.V7 {
		writeError(w, http.StatusNotFound, "claims are kept once the upgrade is finalized")
		return
	}
	var offered claims.Page
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxClaimsBytes)).Decode(&offered); err != nil {
		writeError(w, http.StatusBadRequest, `the body is not like {"next": 0, "claims": [[1, 2]]}: `+err.Error())
		return
	}
	shared, err := claims.Named(fmt.Sprintf("%q %q", r.URL.Query().Get("table"), from.Plants)).Share(from.Timed(r.Context()), a.Saver.Writer, offered)
	if err != nil {
		writeError(w, http.StatusServiceUnavailable, from.Plants.Redact(err).Error())
		return
	}
	writeJSON(w, http.StatusOK, shared)
}
