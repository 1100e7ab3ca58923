package httpapi

import (
	"io"
	"net/http"
	"strconv"
	"time"

	"shoal/internal/server/console"
	"shoal/internal/system/memory"
)

func (a *api) serveOverview(w http.ResponseWriter, r *http.Request, from caller) {
	since, err := strconv.ParseInt(r.URL.Query().Get("since"), 10, 64)
	if err != nil {
		writeError(w, http.StatusBadRequest, "since must be a time in whole Unix seconds")
		return
	}
	writeJSON(w, http.StatusOK, a.Console.Overview(r.Context(), from.Identity, from.current, time.Unix(since, 0)))
}

func (a *api) serveTicket(w http.ResponseWriter, _ *http.Request, from caller) {
	writeJSON(w, http.StatusOK, map[string]string{"ticket": a.Console.Tickets.Issue(from.Name)})
}

func (a *api) serveConsoleSQL(w http.ResponseWriter, r *http.Request, from caller) {
	if ticket := r.Header.Get("Shoal-Ticket"); ticket != "" && !a.Console.Tickets.Spend(from.Name, ticket) {
		writeError(w, http.StatusConflict, "the text was sent again after a broken connection, or a load balancer sent it to another node")
		return
	}
	size := r.ContentLength
	if size < 0 || size > console.MaxStatementBytes {
		size = console.MaxStatementBytes
	}
	held := a.Memory.Reserve(memory.Statements, from.Name)
	defer held.Release()
	if err := held.Resize(bytesPerBodyByte * size); err != nil {
		writeError(w, http.StatusServiceUnavailable, err.Error())
		return
	}
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, console.MaxStatementBytes))
	if err != nil {
		writeError(w, http.StatusRequestEntityTooLarge, "the statement is over the console's limit of 1 MiB, or did not arrive whole")
		return
	}
	request := console.Request{Caller: from.Identity, Checked: from.Snapshot.Catalog, IsCurrent: from.current, Text: string(text), IsPoll: r.Header.Get("Shoal-Poll") != ""}
	a.Console.Query(r.Context(), request, func(result *console.Result) { writeJSON(w, http.StatusOK, result) })
}
