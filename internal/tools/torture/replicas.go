package torture

import (
	"context"
	"fmt"
	"maps"
)

// auditReplicas audits through each node in turn, while that node serves every range in which it
// votes from its own replica. Otherwise an intact replica could answer for one that has lost something.
// A cluster that runs elsewhere has no faults files to arrange that.
func (l *lap) auditReplicas(ctx context.Context) error {
	if l.cluster == nil {
		return nil
	}
	for _, n := range l.nodes {
		if err := l.auditReplicasOf(ctx, n); err != nil {
			return fmt.Errorf("auditing the replicas of %v: %w", n, err)
		}
	}
	return nil
}

func (l *lap) auditReplicasOf(ctx context.Context, n *node) error {
	// With no other replica to turn to, the node may refuse while one of its own moves or catches up.
	n.troubled.Toggle()
	defer n.troubled.Toggle()
	return n.FromOwnReplicas(ctx, recoveryTime, func() error { return l.auditThrough(ctx, n) })
}

func (l *lap) auditThrough(ctx context.Context, n *node) error {
	// Each audit starts from the same past.
	before, violations := l.past, l.Counted("violations")
	l.audited, l.past.trails = n, map[int64]map[string][]int64{}
	defer func() { l.audited, l.past = nil, before }()
	for number, trails := range before.trails {
		l.past.trails[number] = maps.Clone(trails)
	}
	// This read is recorded, so replicas must also agree on the writes of unknown outcome.
	if err := eventually(ctx, "read everything", func() error { return l.read(ctx, n, lookAtAll()) }); err != nil {
		return err
	}
	err := l.audit(ctx)
	if found := l.Counted("violations") - violations; found > 0 {
		l.violated("%d violations came while %v answered from its own replicas", found, n)
	}
	l.Count("audits of a node's replicas")
	return err
}

// witness returns the node through which to read back.
func (l *lap) witness() *node {
	if l.audited != nil {
		return l.audited
	}
	return l.anyNode()
}

// readBack runs a query of the audit until it succeeds.
func (l *lap) readBack(ctx context.Context, sql string) ([][]string, error) {
	return insistOn(ctx, l.witness, sql)
}
