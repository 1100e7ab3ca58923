package torture

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"shoal/internal/tests/tier"
)

// forget deletes from a stopped node's store the keys of one kind that name a device. No checksum fails afterwards.
func forget(n *node, kind byte, d device) (err error) {
	db, err := pebble.Open(filepath.Join(n.Dir, "data", "pebble"), &pebble.Options{ErrorIfNotExists: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	keys, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{kind}, UpperBound: []byte{kind + 1}})
	if err != nil {
		return err
	}
	batch := db.NewBatch()
	for keys.First(); keys.Valid(); keys.Next() {
		if strings.Contains(string(keys.Key()), "\x02"+d.plant()+"\x00"+d.line()+"\x00"+d.name()+"\x00") {
			err = errors.Join(err, batch.Delete(keys.Key(), nil))
		}
	}
	if batch.Empty() {
		err = errors.Join(err, fmt.Errorf("%v has no key %c of %s", n, kind, d.key()))
	}
	return errors.Join(err, keys.Close(), batch.Commit(pebble.Sync))
}

func TestAuditNamesTheReplicaThatDiffers(t *testing.T) {
	tier.Long(t)
	program, err := os.Executable() // TestMain makes it stand in for shoal.
	if err != nil {
		t.Fatal(err)
	}
	ctx := t.Context()
	config := Config{Program: program, ErrorLimit: 4 * PromisedErrorLimit, Output: t.Output()}
	a, err := startArena(ctx, config, t.TempDir(), 3, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer a.close()
	l := &lap{arena: a, number: 1, since: "'2000-01-01'"}
	for _, step := range []func(context.Context) error{
		a.createTables, a.cutPlants, l.createOwnTables, l.insertMarks, l.insertWanderer, l.auditReplicas,
	} {
		if err := errors.Join(step(ctx), a.verdict()); err != nil {
			t.Fatal(err)
		}
	}

	damaged := a.nodes[2]
	damaged.terminate()
	if err := errors.Join(forget(damaged, 'r', secondPlant), a.heal(ctx)); err != nil {
		t.Fatal(err)
	}
	for _, n := range a.nodes {
		err := l.auditReplicasOf(ctx, n)
		if found := a.endLap(); err != nil || (found > 0) != (n == damaged) {
			t.Errorf("the audit of %v found %d violations, and ended with %v", n, found, err)
		}
	}
	if err := a.verdict(); !strings.Contains(fmt.Sprint(err), "node3 answered from its own replicas") {
		t.Errorf("the verdict is %v", err)
	}
}
