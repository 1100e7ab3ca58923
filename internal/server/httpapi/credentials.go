package httpapi

import (
	"net/http"
	"strings"

	"shoal/internal/sql/auth"
	"shoal/internal/values/catalog"
)

// credentials is what a request offers. The secret is a token, or else the user's password.
type credentials struct {
	user, secret string
}

// isInflux1 reports whether a request is for InfluxDB 1's API.
func isInflux1(r *http.Request) bool { return r.URL.Path == "/write" || r.URL.Path == "/query" }

func credentialsOf(r *http.Request) (_ credentials, offered bool) {
	if user, password, basic := r.BasicAuth(); basic {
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

func (a *api) identify(offered credentials, current *catalog.Catalog) (auth.Identity, bool) {
	// InfluxDB 1 clients have only a password field to put a token in.
	if identity, ok := auth.CheckToken(current, offered.secret); ok || offered.user == "" {
		return identity, ok
	}
	return a.passwords.Check(current, offered.user, offered.secret)
}

// refuseCredentials answers a request whose sender may not make it. Telegraf's InfluxDB 1 output
// drops its batch on any 4xx whose body is JSON, and keeps it otherwise.
func refuseCredentials(w http.ResponseWriter, r *http.Request, status int, message string) {
	if r.URL.Path != "/write" {
		writeError(w, status, message)
		return
	}
	w.Header().Set("X-Influxdb-Error", message)
	http.Error(w, message, status)
}
