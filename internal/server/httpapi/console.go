package httpapi

import (
	"io"
	"net/http"
	"strconv"
	"time"

	"shoal/internal/server/console"
)

func (a *api) serveOverview(w http.ResponseWriter, r *http.Request) {
	since, err := strconv.ParseInt(r.URL.Query().Get("since"), 10, 64)
	if err != nil {
		writeError(w, http.StatusBadRequest, "since must be a time in whole Unix seconds")
		return
	}
	writeJSON(w, http.StatusOK, a.Console.Overview(r.Context(), time.Unix(since, 0)))
}

func (a *api) serveConsoleSQL(w http.ResponseWriter, r *http.Request, from caller) {
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, console.MaxStatementBytes))
	if err != nil {
		writeError(w, http.StatusRequestEntityTooLarge, "the statement is over the console's limit of 1 MiB")
		return
	}
	writeJSON(w, http.StatusOK, a.Console.Query(r.Context(), from.snapshot.Catalog, from.Identity, string(text)))
}
