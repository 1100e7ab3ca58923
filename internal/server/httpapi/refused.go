package httpapi

import (
	"encoding/json"
	"net/http"

	"shoal/internal/server/ingest"
	"shoal/internal/server/lineproto"
	"shoal/internal/system/cpu"
	"shoal/internal/system/memory"
)

// maxRefusalsBytes has room for as many refusals as a post may record, each escaped throughout.
const maxRefusalsBytes = 16 << 20

// serveRefused records what a sender, such as shoal mqtt, could not turn into line protocol.
func (a *api) serveRefused(w http.ResponseWriter, r *http.Request, from caller) {
	var task cpu.Task
	var body bodyReader
	var text []byte
	defer body.memory.Release()
	task.Reset(r.Context(), a.CPU, from.Name+"\x00posts", 0)
	failed := body.open(r, &task, a.Memory.Reserve(memory.Posts, from.Name))
	if body.limit = maxRefusalsBytes; failed == nil {
		_, failed = body.fill(&text, maxRefusalsBytes+1)
	}
	if failed != nil {
		refusePost(w, r, failed.status, failed.Error())
		return
	}
	// This is ingest.Refusals, but the entries that an array has no room for are skipped.
	var sent struct {
		Count int                                    `json:"count"`
		First [lineproto.MaxBadLines]*ingest.Refusal `json:"first"`
	}
	if err := json.Unmarshal(text, &sent); err != nil {
		writeError(w, http.StatusBadRequest, `the body is not like {"count": 1, "first": [{"reason": "...", "text": "..."}]}: `+err.Error())
		return
	}
	var first []ingest.Refusal
	for _, refusal := range sent.First {
		if refusal != nil {
			first = append(first, *refusal)
		}
	}
	a.Saver.RecordRefusals(r.Context(), from.Name, r.RemoteAddr, first)
	a.Monitor.CountRefused(max(sent.Count, len(first)))
	beginReply(w, http.StatusNoContent)
}
