package httpapi

import (
	"net/http"

	"shoal/internal/values/version"
)

// influxVersion is the first InfluxDB with both of the paths for writing that a node serves. Clients choose their protocol by it.
const influxVersion = "1.8.0"

func servePing(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("X-Influxdb-Version", influxVersion)
	w.Header().Set("X-Influxdb-Build", "Shoal "+version.Own().Release)
	w.WriteHeader(http.StatusNoContent)
}
