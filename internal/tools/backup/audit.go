package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"path"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"shoal/internal/tools/client"
)

// Each backup has a copy of the audit log, for people to read. No restore needs it, since a cluster's log is only of what was done to that cluster.

const auditDir, auditSuffix = "audit", ".csv.gz"

// auditObject names the copy that goes with a manifest.
func auditObject(manifest string) string {
	return path.Join(auditDir, path.Base(manifest)+auditSuffix)
}

// readAuditLog returns it as it is stored.
func readAuditLog(ctx context.Context, target client.Target) ([]byte, error) {
	var text bytes.Buffer
	err := target.Retry(ctx, 0, func(connection *pgx.Conn) error {
		text.Reset()
		compressor := gzip.NewWriter(&text)
		if _, err := connection.PgConn().CopyTo(ctx, compressor, "COPY (TABLE shoal.audit_log) TO STDOUT (FORMAT csv, HEADER)"); err != nil {
			return err
		}
		return compressor.Close()
	})
	return text.Bytes(), err
}

// dropAuditLogs takes those that are named for an earlier time than every backup which stays, and those of the backups that go.
func (p *pruning) dropAuditLogs(ctx context.Context) error {
	oldestKept := ""
	for _, name := range p.listed {
		if log := auditObject(name); !slices.Contains(p.old, name) && (oldestKept == "" || log < oldestKept) {
			oldestKept = log
		}
	}
	logs, err := p.store.List(ctx, auditDir)
	for _, info := range logs {
		manifest := path.Join(manifestsDir, strings.TrimSuffix(path.Base(info.Name), auditSuffix))
		if _, isOwn := namedFor(manifest); isOwn && (info.Name < oldestKept || slices.Contains(p.old, manifest)) {
			p.drop(info.Name, info.Bytes)
		}
	}
	return err
}
