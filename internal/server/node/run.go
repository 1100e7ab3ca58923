package node

import (
	"context"
	"errors"
	"time"

	"shoal/internal/network/transport"
	"shoal/internal/system/memory"
	"shoal/internal/system/wait"
)

// probeInterval is how often a node whose disk has failed tries it again.
const probeInterval = 2 * time.Second

// Run is a node's whole process. It tunes the garbage collector, starts the node,
// and stops the node gracefully when ctx ends.
//
// Of damaged files it keeps what can be read, and gets the rest from peers. After a failed write, the node
// only passes on its clients' work until the disk takes data again. In both cases it
// then restarts in place. One that cannot start on a full or failing disk waits likewise.
func Run(ctx context.Context, config Config) error {
	config, err := config.withDefaults()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keepPrivate(config.Dir, config.Logger)
	go tuneCollector(ctx, config.memoryLimit)
	go memory.KeepHugePages(ctx)
	for ctx.Err() == nil {
		err := runOnce(ctx, config)
		switch {
		case ctx.Err() != nil && errors.Is(err, ctx.Err()):
			return nil
		case errors.Is(err, errDiskRecovered):
		case isDamage(err) && ctx.Err() == nil:
			if err = mend(ctx, config, err); isPassing(err) {
				// The next start finds the damage again.
				_ = awaitDisk(ctx, config, err)
			} else if err != nil && !errors.Is(err, ctx.Err()) {
				return err
			}
		default:
			return err
		}
	}
	return nil
}

var errDiskRecovered = errors.New("the disk takes writes again")

func runOnce(ctx context.Context, config Config) error {
	n, err := Start(ctx, config)
	if !isDamage(err) && isPassing(err) {
		return awaitDisk(ctx, config, err)
	} else if err != nil {
		return err
	}
	// The heap and the threads are the process's, so only a node that has it to itself can tend them.
	measuring, stop := context.WithCancel(ctx)
	defer stop()
	go n.config.memory.Run(measuring, config.memoryLimit)
	go n.tuneThreads(measuring)
	select {
	case <-ctx.Done():
		return n.Close()
	case <-n.Failed():
	}
	failure := n.Err()
	if isDamage(failure) || errors.Is(failure, ErrRemoved) || errors.Is(failure, transport.ErrWrongCluster) || errors.Is(failure, transport.ErrTwin) {
		_ = n.Close() // It can only repeat the failure.
		return failure
	}
	n.log.Error("this node's replicas have stopped; they restart once the disk takes writes again", "error", failure)
	defer n.Close() // It can only repeat the failure.
	for wait.Sleep(ctx, probeInterval) {
		if n.folder.probe(probeBytes) == nil {
			return errDiskRecovered
		}
	}
	return failure
}

// awaitDisk follows a start that the disk refused.
func awaitDisk(ctx context.Context, config Config, cause error) error {
	config.Logger.Error("this node cannot start; it does so once the disk takes writes again", "error", cause)
	for wait.Sleep(ctx, probeInterval) {
		if f, err := openFolder(config.disk(), config.Dir); err == nil && errors.Join(f.probe(probeBytes), f.lock.Close()) == nil {
			return errDiskRecovered
		}
	}
	return ctx.Err()
}
