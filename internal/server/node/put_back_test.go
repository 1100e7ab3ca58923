package node_test

import (
	"context"
	"errors"
	"io"
	"path"
	"testing"

	"shoal/internal/server/node/nodetest"
	"shoal/internal/storage/segment"
	"shoal/internal/system/objects"
	"shoal/internal/system/objects/s3test"
	"shoal/internal/tests/tier"
)

func TestAFileThatIsPutBackMendsItsObject(t *testing.T) {
	tier.Long(t)
	for how, spoil := range map[string]func(context.Context, objects.Store, objects.Info) error{
		"missing": func(ctx context.Context, store objects.Store, object objects.Info) error {
			return store.Delete(ctx, object.Name)
		},
		"damaged": func(ctx context.Context, store objects.Store, object objects.Info) error {
			return objects.Write(ctx, store, object.Name, make([]byte, object.Bytes))
		},
		"damaged in one frame": func(ctx context.Context, store objects.Store, object objects.Info) error {
			body, err := store.Get(ctx, object.Name, 0, -1)
			content := readWhole(t, body, err)
			content[segment.FrameBytes+9]++
			return objects.Write(ctx, store, object.Name, content)
		},
	} {
		t.Run(how, func(t *testing.T) {
			a := startArchiving(t, s3test.Always(s3test.None))
			store := a.awaitMoved()
			object := a.awaitObjects(store, 1)[0]
			body, err := store.Get(t.Context(), object.Name, 0, -1)
			content := readWhole(t, body, err)
			a.Eventually(func(ctx context.Context) error { return spoil(ctx, store, object) })
			a.Crash(0, 1, 2)
			a.PutSegment(1, "00000000-0000000000000001-"+object.Name, content)
			for slot := range 3 {
				a.Restart(slot)
			}
			a.awaitMoved()
			a.awaitObjects(store, 1)
			a.Await(0, wholeHistory, readHistory)
		})
	}
}

func readWhole(t *testing.T, opened io.ReadCloser, err error) (content []byte) {
	t.Helper()
	if err == nil {
		content, err = io.ReadAll(opened)
		err = errors.Join(err, opened.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestAFileThatIsPutBackOutlastsTheVotersUnnoticedDamage(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3, nodetest.SealSoon)
	c.Await(0, "", "ALTER SYSTEM SET shoal.balancing = off")
	c.SealHistory(0, "readings", "d", "2024-01-01")
	other := c.Add()
	c.Await(other, "{1,2,3}", "SELECT DISTINCT holders FROM shoal.segments")
	c.Crash(0, 1, 2, other)
	for name := range c.SegmentCopies(0) {
		file, err := c.CopyDisk(0).Open(path.Join(nodetest.SegmentsDir, name))
		content := readWhole(t, file, err)
		c.PutSegment(other, name, content)
		content[segment.FrameBytes+9]++
		for voter := range 3 {
			c.PutSegment(voter, name, content)
		}
	}
	for slot := range other + 1 {
		c.Restart(slot)
	}
	c.Eventually(func(context.Context) error {
		if len(c.SegmentCopies(other)) > 0 {
			return errors.New("the file stays on a node that is no voter")
		}
		return nil
	})
	c.Eventually(func(ctx context.Context) error {
		_, err := c.Connect(0).Exec(ctx, readHistory)
		return err
	})
}
