package httpapi

import (
	"encoding/json"
	"net/http"

	"shoal/internal/server/ingest"
)

// maxRefusalsBytes has room for as many refusals as a post may record, each escaped throughout.
const maxRefusalsBytes = 16 << 20

// serveRefused records what a sender, such as shoal mqtt, could not turn into line protocol.
func (a *api) serveRefused(w http.ResponseWriter, r *http.Request, from caller) {
	var sent ingest.Refusals
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRefusalsBytes)).Decode(&sent); err != nil {
		writeError(w, http.StatusBadRequest, `the body is not like {"count": 1, "first": [{"reason": "...", "text": "..."}]}: `+err.Error())
		return
	}
	a.Saver.RecordRefusals(r.Context(), from.Name, r.RemoteAddr, sent.First)
	a.Monitor.CountRefused(max(sent.Count, len(sent.First)))
	beginReply(w, http.StatusNoContent)
}
