// Package careless measures what one careless client costs the others. It holds only a benchmark:
//
//	go test ./internal/tools/bench/careless -bench . -benchtime 1x -timeout 1h
//
// Each load runs against three node processes, beside another user's small queries. A load fails
// if a small query fails or is wrong, if a node dies or outgrows its memory, or if the careless
// client gets an error that names no limit. Latencies are reported, and fail nothing.
package careless
