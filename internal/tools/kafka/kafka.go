// Package kafka consumes topics in a consumer group, and saves their records in a cluster as line protocol.
//
// Its invariants:
//  1. No record is saved after a later one of its partition, unless it is deferred.
//  2. An offset is committed only once all before it are saved, rejected or kept whole.
//  3. A record gives the same lines whenever it is read, so reading it again, or in two members at once, changes nothing.
//  4. A reading that gets its time from its record has a text that names that record, so no other record passes for a repeat of it.
//
// One goroutine polls and has a few lanes decode, another saves, and a third commits.
package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"shoal/internal/tools/bridge"
	"shoal/internal/values/topology"
)

// Config is what to consume, and where to save it.
type Config struct {
	bridge.Settings
	Brokers Brokers
	// Topics are names, which may have placeholders as in "plants.{plant}.{line}".
	Topics []string
	// RecordKey, unless it is empty, is the pattern of the records' keys, as in "{plant}/{line}/{device}". With "*" they mean nothing.
	RecordKey string
	// Group is the consumer group. If it is empty, that is one of this cluster, table and topics.
	Group string
}

type consumer struct {
	Config
	// login is what any client needs.
	login   []kgo.Opt
	sources *sources
	poster  *bridge.Poster
	// hasWorked says that a record has come, so that a later refusal is no wrong setting.
	hasWorked bool
	// client and offsets last for one membership of the group.
	client  *kgo.Client
	offsets *offsets
	// cutOff ends the client's requests. Closing it would wait for a join, which a broker may hold for a minute.
	cutOff context.CancelFunc
}

// errMadeAgain ends a membership, since a client never reads a new topic under an old one's name.
var errMadeAgain = errors.New("a topic has been deleted, and may have been made again")

// Run saves records until ctx ends. It outlasts any outage of the brokers or the cluster, and fails only for a setting that cannot work.
func Run(ctx context.Context, config Config) (_ bridge.Counts, err error) {
	config.Patience = cmp.Or(config.Patience, 2*sessionTimeout)
	c := &consumer{Config: config, poster: bridge.NewPoster(&config.Settings)}
	if err = c.prepare(ctx); ctx.Err() != nil {
		return bridge.Counts{}, nil
	} else if err != nil {
		return bridge.Counts{}, err
	}
	for {
		if err = c.join(); err == nil {
			err = c.consume(ctx)
		}
		if !errors.Is(err, bridge.ErrCutOff) && !errors.Is(err, errMadeAgain) && !errors.Is(err, errLookBack) {
			break
		}
		// The client would keep its partitions for ever, while another member might save them.
		c.Log.Warn("left the group, to join it again as soon as a node answers", "cause", err)
		if c.poster.Forget(); !c.poster.AwaitNode(ctx) {
			break
		}
	}
	if err == nil && c.poster.WaitsFor != "" {
		err = fmt.Errorf("stopped before all was saved: %s", c.poster.WaitsFor)
	}
	if err != nil {
		err = fmt.Errorf("%w; what was not saved will be read again, by --group %s", err, c.Group)
	}
	return c.poster.Counts, err
}

// prepare checks the settings, and waits for the cluster and the brokers.
func (c *consumer) prepare(ctx context.Context) (err error) {
	if c.Format != "json" && c.Format != "line" {
		return fmt.Errorf("--format is json or line, not %q", c.Format)
	}
	if c.sources, err = newSources(&c.Config); err != nil {
		return err
	} else if err := c.Keys.Check(c.Format); err != nil {
		return err
	} else if c.login, err = c.Brokers.options(); err != nil {
		return err
	}
	destination, err := c.poster.Check(ctx)
	if err != nil {
		return err
	} else if c.Group == "" && destination.Cluster == "" {
		return errNoCluster
	}
	return c.awaitBrokers(ctx, destination.Cluster)
}

// join starts a client.
func (c *consumer) join() (err error) {
	c.Log.Info("joining", "group", c.Group)
	c.offsets = newOffsets(c.Log, c.poster, c.Digest(append([]string{c.RecordKey}, c.Topics...)...))
	var requests context.Context
	requests, c.cutOff = context.WithCancel(context.Background())
	c.client, err = kgo.NewClient(slices.Concat(c.login, c.fetching(), c.sources.subscription(), c.offsets.options(), []kgo.Opt{
		kgo.ConsumerGroup(c.Group), kgo.SessionTimeout(sessionTimeout), kgo.MetadataMaxAge(findTopicsEvery), kgo.WithContext(requests),
	})...)
	member := membership{client: c.client, group: c.Group}
	c.poster.Confirm = func(ctx context.Context, now topology.Stamp, sending []bridge.Delivery) error {
		if err := c.offsets.announce(ctx, c.client, now, sending); err != nil {
			return err
		}
		return member.confirm(ctx)
	}
	return err
}

// fetching returns what a client needs that reads records.
func (c *consumer) fetching() []kgo.Opt {
	return []kgo.Opt{
		// The markers of transactions have offsets too, which would otherwise show as lag.
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(),
		kgo.FetchMaxBytes(fetchBytes), kgo.FetchMaxWait(fetchWait), kgo.WithLogger(&clientLog{log: c.Log}),
	}
}

const (
	// sessionTimeout is how long the partitions of a member that was killed wait for another.
	sessionTimeout = 10 * time.Second
	// fetchBytes bounds what one broker sends ahead, before it is decompressed.
	fetchBytes = 8 << 20
	// fetchWait is also how long a partition that has just been assigned may wait for a fetch of the others.
	fetchWait       = 500 * time.Millisecond
	findTopicsEvery = 30 * time.Second
)

// consume returns once all that was saved has been committed, or StopWithin has passed.
func (c *consumer) consume(ctx context.Context) error {
	saving, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	context.AfterFunc(saving, c.cutOff)
	tasks, running := errgroup.WithContext(ctx)
	defer context.AfterFunc(running, func() { time.AfterFunc(bridge.StopWithin, giveUp) })()
	parcels := make(chan *parcel, 1)
	tasks.Go(func() error {
		defer close(parcels)
		return c.newReader().read(running, parcels)
	})
	tasks.Go(func() error { return c.saveAll(running, saving, parcels) })
	tasks.Go(func() error {
		c.offsets.keepCommitting(running, c.client)
		return nil
	})
	err := tasks.Wait()
	// Leaving gives up the partitions, which commits them.
	if failure := c.client.LeaveGroupContext(saving); failure != nil {
		c.Log.Warn("the group was not told of the stop", "error", failure)
	}
	c.client.Close()
	return err
}

// saveAll posts within saving, and ends with the parcels, or with running if it has no room for more.
func (c *consumer) saveAll(running, saving context.Context, parcels <-chan *parcel) error {
	// held has the positions that wait for deferred lines.
	var held []position
	for open := true; open; {
		next := new(parcel)
		if c.poster.HasRoom() {
			next, open = take(parcels)
		} else {
			open = running.Err() == nil
		}
		if _, err := c.poster.Save(saving, &next.Batch); err != nil {
			return err
		}
		held = c.offsets.noteSaved(latest(append(held, next.reached...)), c.poster.Waiting.Deliveries)
		c.poster.Report()
	}
	return nil
}

// take returns an empty parcel if none comes soon, so that deferred lines are tried again.
func take(parcels <-chan *parcel) (_ *parcel, open bool) {
	select {
	case next, open := <-parcels:
		if !open {
			next = new(parcel)
		}
		return next, open
	case <-time.After(bridge.RetryPause):
		return new(parcel), true
	}
}

// isStop reports whether an error is only that of the command's end.
func isStop(err error) bool {
	return errors.Is(err, context.Canceled) || errors.Is(err, kgo.ErrClientClosed)
}
