package httpapi

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"shoal/internal/sql/auth"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
)

// passwordWait bounds the wait for a turn to have a password checked.
const passwordWait = 2 * time.Second

// credentials is what a request offers. The secret is a token, or else the user's password.
type credentials struct {
	user, secret string
}

// admission is a request whose credentials a catalog has accepted. Its repeats need no check while
// that is the newest. They get one after admittedFor, so that the audit log sees them.
type admission struct {
	request  *http.Request
	by       *catalog.Catalog
	at       time.Time
	identity auth.Identity
}

const admittedFor = time.Minute

// isInflux1 reports whether a request is for InfluxDB 1's API.
func isInflux1(r *http.Request) bool { return r.URL.Path == "/write" || r.URL.Path == "/query" }

func credentialsOf(r *http.Request) (_ credentials, offered bool) {
	if user, password, basic := r.BasicAuth(); basic {
		// Basic cannot carry a user with a colon, so the console names it apart.
		if named, err := url.PathUnescape(r.Header.Get("Shoal-User")); err == nil && named != "" {
			user = named
		}
		return credentials{user, password}, true
	}
	header := r.Header.Get("Authorization")
	if header == "" && isInflux1(r) {
		query := r.URL.Query()
		return credentials{query.Get("u"), query.Get("p")}, query.Has("p")
	}
	scheme, secret, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Token") && !strings.EqualFold(scheme, "Bearer") {
		return credentials{}, header != ""
	}
	// InfluxDB 1.8 takes "user:password" as a token. No token has a colon.
	if user, password, found := strings.Cut(strings.TrimSpace(secret), ":"); found {
		return credentials{user, password}, true
	}
	return credentials{secret: strings.TrimSpace(secret)}, true
}

func (a *api) identify(r *http.Request, offered credentials, current *catalog.Catalog) (_ auth.Identity, known bool, _ error) {
	// InfluxDB 1 clients have only a password field to put a token in.
	if identity, ok := auth.CheckToken(current, offered.secret); ok || offered.user == "" {
		return identity, ok, nil
	}
	ctx, cancel := wait.WithTimeout(r.Context(), passwordWait)
	defer cancel()
	return a.passwords.Check(ctx, current, offered.user, offered.secret)
}

// stillWrites reports whether a later catalog lets the same caller write.
func (c caller) stillWrites(now *catalog.Catalog) bool {
	checked := c.Snapshot.Catalog
	if now.Version <= checked.Version {
		return true
	}
	if c.Token {
		token := now.Tokens[c.Name]
		return token != nil && token.Hash == checked.Tokens[c.Name].Hash && token.Plants.Covers(c.Plants)
	}
	user := now.Users[c.Name]
	return user != nil && user.ID == checked.Users[c.Name].ID && user.Role.Has(catalog.IngestRole) && user.Plants.Covers(c.Plants)
}

// refuseForNow answers a request that would succeed with other credentials or in smaller parts.
func refuseForNow(w http.ResponseWriter, r *http.Request, status int, message string) {
	if r.ContentLength != 0 {
		// The reply would otherwise wait for the body.
		w.Header().Set("Connection", "close")
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(refusalTimeout)) // Fails only if the client has gone.
	}
	if !wroteToKeep(w, r, status, message) {
		writeError(w, status, message)
	}
}

// wroteToKeep answers a post to /write in plain text, and no other request. Telegraf's InfluxDB 1 output keeps its batch
// at any body that is not JSON, and drops it at a 4xx whose body is.
func wroteToKeep(w http.ResponseWriter, r *http.Request, status int, message string) bool {
	if r.URL.Path != "/write" {
		return false
	}
	w.Header().Set("X-Influxdb-Error", message)
	beginBody(w, status, "text/plain; charset=utf-8")
	_, _ = io.WriteString(w, message+"\n") // Fails only if the client has gone.
	return true
}
