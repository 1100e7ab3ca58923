package backup_test

import (
	"testing"

	"shoal/internal/server/node"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/segment"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestARestoreGivesAClusterOnlySegmentsThatAllItsNodesCanRead(t *testing.T) {
	t.Parallel()
	source, dir := nodetest.Start(t, 1, nodetest.SealSoon), t.TempDir()
	source.SealBusyLine(0)
	want := valueOf(t, source.Connect(0), nodetest.BusyLineChart)
	if _, err := backup.Write(t.Context(), client.Target{source.SQLURL(0)}, dir, backup.Options{}); err != nil {
		t.Fatal(err)
	}
	for format, adjust := range map[segment.Format][]func(*node.Config){segment.Plain: {nodetest.AtVersion6}, segment.Summarized: nil} {
		c := nodetest.Start(t, 1, adjust...)
		if _, err := backup.Restore(t.Context(), client.Target{c.SQLURL(0)}, dir, backup.Options{}); err != nil {
			t.Fatal(err)
		}
		c.AwaitFormats(0, format)
		c.Await(0, want, nodetest.BusyLineChart)
	}
}
