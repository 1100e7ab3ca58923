package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"shoal/internal/network/transport"
	"shoal/internal/system/durable/reserve"
	"shoal/internal/system/memory"
	"shoal/internal/system/wait"
)

const (
	// probeInterval is how often a node whose disk has failed tries it again.
	probeInterval = 2 * time.Second
	// probesPerDiscard is how many find it full before the node looks at discarding its replicas.
	probesPerDiscard = 3
)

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
	go memory.KeepHugePages(ctx, config.scheduler.Short)
	for ctx.Err() == nil {
		err := runOnce(ctx, config)
		switch {
		case ctx.Err() != nil && errors.Is(err, ctx.Err()):
			return nil
		case errors.Is(err, errDiskRecovered):
		case errors.Is(err, ErrRemoved) && config.Pod != "":
			if err := makeWayForNewNode(config); err != nil {
				return err
			}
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
	go n.watchStalls(measuring)
	select {
	case <-ctx.Done():
		return n.Close()
	case <-n.Failed():
	}
	failure := n.Err()
	if errors.Is(failure, ErrRemoved) {
		n.noteRemoval()
	}
	if isDamage(failure) || errors.Is(failure, ErrRemoved) || errors.Is(failure, ErrIDTaken) || errors.Is(failure, transport.ErrWrongCluster) || errors.Is(failure, transport.ErrTwin) {
		_ = n.Close() // It can only repeat the failure.
		return failure
	}
	n.log.Error("this node's replicas have stopped; they restart once the disk takes writes again", "error", failure)
	defer n.Close() // It can only repeat the failure.
	n.host.Fail(failure)
	return awaitRoom(ctx, config, failure, func() error { return n.folder.probe(probeBytes) }, func() error {
		if err := n.checkDiscard(ctx); err != nil {
			return err
		}
		_ = n.Close()
		if err := discardReplicas(config); err != nil {
			n.log.Error("this node keeps its replicas", "reason", err)
		}
		return nil
	})
}

// awaitDisk follows a start that the disk refused.
func awaitDisk(ctx context.Context, config Config, cause error) error {
	config.Logger.Error("this node cannot start; it does so once the disk takes writes again", "error", cause)
	probe := func() error {
		f, err := openFolder(config.disk(), config.Dir)
		if err != nil {
			return err
		}
		return errors.Join(f.probe(probeBytes), f.lock.Close())
	}
	return cmp.Or(awaitRoom(ctx, config, nil, probe, func() error {
		if err := checkDiscardUnstarted(ctx, config); err != nil {
			return err
		}
		return discardReplicas(config)
	}), ctx.Err())
}

// awaitRoom returns errDiskRecovered once a probe passes, or room has been made on a full disk. It returns stopped if ctx ends first.
func awaitRoom(ctx context.Context, config Config, stopped error, probe, makeRoom func() error) error {
	var logged string
	for probes := 1; wait.Sleep(ctx, probeInterval); probes++ {
		err := probe()
		if reserve.IsFull(err) && probes%probesPerDiscard == 0 {
			if err = makeRoom(); err != nil && err.Error() != logged {
				config.Logger.Error("this node's disk is full, and it cannot make room by discarding its replicas", "reason", err)
				logged = err.Error()
			}
		}
		if err == nil {
			return errDiskRecovered
		}
	}
	return stopped
}
