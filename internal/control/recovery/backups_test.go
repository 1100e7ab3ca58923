package recovery_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"shoal/internal/control/recovery"
	"shoal/internal/network/transport"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
)

func TestRecoveredCopiesOfFoldersMustTakeTheirBackupsPlaceOver(t *testing.T) {
	t.Parallel()
	c, place := nodetest.Start(t, 1), t.TempDir()
	backUp := func(takeOver bool) error {
		_, err := backup.Write(t.Context(), client.Target{c.SQLURL(0)}, place, backup.Options{TakeOver: takeOver})
		return err
	}
	if err := backUp(false); err != nil {
		t.Fatal(err)
	}
	c.Stop(0)
	c.RestoreFiles(0, c.CopyDisk(0))
	c.Restart(0)
	network := transport.New(transport.Config{TLS: c.Keys.PeerTLS(), Logger: slog.New(slog.DiscardHandler)})
	defer network.Close()
	c.Eventually(func(ctx context.Context) error {
		plan, err := recovery.Send(ctx, network, c.Node(0).Addresses().Peer, recovery.Order{Apply: true})
		if plan.Failure != "" {
			return errors.New(plan.Failure)
		}
		return err
	})
	if err := backUp(false); err == nil || !strings.Contains(err.Error(), "--take-over") {
		t.Fatalf("the copy's backup gave %v", err)
	}
	if err := errors.Join(backUp(true), backUp(false)); err != nil {
		t.Fatal(err)
	}
}
