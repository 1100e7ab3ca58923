// Package console is the operator's web page, and the calls that feed it.
//
// The page is static and holds no data. It keeps the operator's credentials in the
// browser tab and sends them with each call, so there is no cookie to forge a request
// with. It puts every name on the page as text. Any goroutine may use a Console.
package console

import (
	"embed"
	"io/fs"
	"net/http"

	"shoal/internal/contract/backend"
	"shoal/internal/sql"
	"shoal/internal/system/cpu"
	"shoal/internal/values/topology"
)

//go:embed static
var static embed.FS

// Console answers the page's calls. Its caller checks credentials.
type Console struct {
	Node     topology.NodeID
	Engine   *sql.Engine
	Admin    backend.Admin
	Observer backend.Observer
	Schema   backend.Schema
	Reader   backend.Reader
	Line     *cpu.Line
	Tickets  Tickets
}

// Page serves the static files, under a policy that allows nothing from elsewhere.
func Page() http.Handler {
	root, _ := fs.Sub(static, "static") // Fails only for a malformed name.
	files := http.FileServerFS(root)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		files.ServeHTTP(w, r)
	})
}
