package segments

import (
	"cmp"
	"context"
	"fmt"
	"maps"

	"shoal/internal/contract/backend"
	"shoal/internal/storage/segment"
	"shoal/internal/values/topology"
)

// archiveTrouble is what one node knows to be wrong with the bucket.
type archiveTrouble struct {
	Missing   []segment.ID
	Failure   string
	Unclaimed map[int]int64
}

func (ar *archiver) archiveTrouble() (trouble archiveTrouble) {
	found := cmp.Or(ar.swept.Load(), new(swept))
	if err := cmp.Or(ar.archive.Failure(), *cmp.Or(ar.uploadFailure.Load(), new(error)), found.failure); err != nil {
		trouble.Failure = err.Error()
	}
	trouble.Missing, trouble.Unclaimed = found.missing, found.unclaimed
	return trouble
}

// Archives implements backend.Admin.
func (ar *archiver) Archives(ctx context.Context) backend.ArchiveStatus {
	_, status := ar.gatherTrouble(ctx)
	return status
}

func (ar *archiver) serveTrouble(context.Context, struct{}) ([]archiveTrouble, error) {
	return []archiveTrouble{ar.archiveTrouble()}, nil
}

// gatherTrouble returns the objects that are missing, and all else that nodes know to be wrong.
func (ar *archiver) gatherTrouble(ctx context.Context) (missing map[segment.ID]bool, status backend.ArchiveStatus) {
	if len(ar.config.Meta.Catalog().Archives) == 0 {
		return nil, status
	}
	missing, status.UnclaimedBytes = map[segment.ID]bool{}, map[int]int64{}
	gather(ctx, ar.env, ar.knownMembers(), kindTrouble, func(node topology.NodeID, trouble archiveTrouble) {
		for _, id := range trouble.Missing {
			missing[id] = true
		}
		maps.Copy(status.UnclaimedBytes, trouble.Unclaimed)
		if trouble.Failure != "" {
			status.Failure = max(status.Failure, fmt.Sprintf("node %d cannot use the bucket: %s", node, trouble.Failure))
		}
	})
	return missing, status
}

func (ar *archiver) serveSpoiled(context.Context, struct{}) ([]segment.Ref, error) {
	return ar.archive.Damaged(), nil
}

// gatherSpoiled returns the objects that any node's reads have found damaged.
func (ar *archiver) gatherSpoiled(ctx context.Context) map[segment.Ref]bool {
	spoiled := map[segment.Ref]bool{}
	if len(ar.config.Meta.Catalog().Archives) > 0 {
		gather(ctx, ar.env, ar.knownMembers(), kindSpoiled, func(_ topology.NodeID, ref segment.Ref) { spoiled[ref] = true })
	}
	return spoiled
}
