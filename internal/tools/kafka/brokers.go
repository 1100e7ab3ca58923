package kafka

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"shoal/internal/tools/bridge"
)

const dialTimeout = 10 * time.Second

// Brokers is where to find a Kafka cluster, and how to be let in.
type Brokers struct {
	// Addresses have the form HOST:PORT.
	Addresses []string
	// TLS is nil for none.
	TLS bridge.TLS
	// Mechanism is plain, scram-sha-256 or scram-sha-512. It is used if there is a User.
	User, Password, Mechanism string
}

func (b Brokers) options() ([]kgo.Opt, error) {
	options := []kgo.Opt{kgo.SeedBrokers(b.Addresses...), kgo.ClientID("shoal"), kgo.DisableClientMetrics()}
	if b.TLS != nil {
		options = append(options, kgo.Dialer(func(ctx context.Context, _, address string) (net.Conn, error) {
			return b.TLS.Dial(ctx, &net.Dialer{Timeout: dialTimeout}, address)
		}))
	}
	login := scram.Auth{User: b.User, Pass: b.Password}
	mechanism, isKnown := map[string]sasl.Mechanism{
		"plain": plain.Auth{User: b.User, Pass: b.Password}.AsMechanism(), "scram-sha-256": login.AsSha256Mechanism(), "scram-sha-512": login.AsSha512Mechanism(),
	}[b.Mechanism]
	if b.User == "" {
		return options, nil
	} else if !isKnown {
		return nil, fmt.Errorf("--sasl is plain, scram-sha-256 or scram-sha-512, not %q", b.Mechanism)
	}
	return append(options, kgo.SASL(mechanism)), nil
}

// isRefusal reports whether the brokers have turned down the credentials, or something that was asked with them.
func isRefusal(err error) bool {
	return bridge.IsUnverified(err) || bridge.IsAlert(err) || slices.ContainsFunc([]error{
		kerr.SaslAuthenticationFailed, kerr.UnsupportedSaslMechanism, kerr.IllegalSaslState,
		kerr.TopicAuthorizationFailed, kerr.GroupAuthorizationFailed, kerr.InvalidTopicException, kerr.InvalidGroupID, kerr.InconsistentGroupProtocol,
	}, func(refusal error) bool { return errors.Is(err, refusal) })
}

// awaitBrokers returns once the brokers have answered for the topics and the group is chosen, or they have refused to.
func (c *consumer) awaitBrokers(ctx context.Context, cluster string) error {
	client, err := kgo.NewClient(append(slices.Clip(c.login), kgo.RequestRetries(0))...)
	if err != nil {
		return err
	}
	defer client.Close()
	for lastFailure := ""; ctx.Err() == nil; bridge.Pause(ctx, bridge.RetryPause) {
		err := c.checkTopics(ctx, client)
		if err == nil && c.Group == "" {
			c.Group, err = c.defaultGroup(ctx, client, cluster)
		}
		switch {
		case err == nil, errors.As(err, new(wrongSetting)):
			return err
		case bridge.IsUnverified(err):
			return fmt.Errorf("%w; give --broker-ca", err)
		case isRefusal(err):
			return fmt.Errorf("the broker refuses: %w", err)
		case err.Error() != lastFailure && ctx.Err() == nil:
			c.Log.Warn("trying the brokers again", "error", err)
			lastFailure = err.Error()
		}
	}
	return ctx.Err()
}

// checkTopics warns of those that do not exist yet.
func (c *consumer) checkTopics(ctx context.Context, client *kgo.Client) error {
	// With no list, the reply has all the topics that may be seen.
	request := kmsg.NewPtrMetadataRequest()
	for i := 0; i < len(c.Topics) && !c.sources.hasPatterns(); i++ {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: &c.Topics[i]})
	}
	reply, err := request.RequestWith(ctx, client)
	if err != nil {
		return err
	}
	found := make([]bool, len(c.Topics))
	for _, topic := range reply.Topics {
		if err := kerr.ErrorForCode(topic.ErrorCode); isRefusal(err) {
			return fmt.Errorf("the topic %q: %w", *topic.Topic, err)
		} else if !errors.Is(err, kerr.UnknownTopicOrPartition) {
			for i, pattern := range c.sources.topics {
				found[i] = found[i] || pattern.Fits(*topic.Topic)
			}
		}
	}
	for i, topic := range c.Topics {
		if !found[i] {
			c.Log.Warn("waiting for a topic that does not exist yet", "topic", topic)
		}
	}
	return nil
}

// clientLog passes on the client's warnings, each kind only now and then. Any goroutine may use it.
type clientLog struct {
	log      *slog.Logger
	mu       sync.Mutex
	loggedAt map[string]time.Time
}

func (*clientLog) Level() kgo.LogLevel { return kgo.LogLevelWarn }

func (l *clientLog) Log(_ kgo.LogLevel, message string, details ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.loggedAt[message]) < bridge.ReportEvery {
		return
	}
	const mostKinds = 100
	if l.loggedAt == nil || len(l.loggedAt) == mostKinds {
		l.loggedAt = map[string]time.Time{}
	}
	l.loggedAt[message] = time.Now()
	for i, detail := range details {
		if text, isPointer := detail.(*string); isPointer && text != nil {
			details[i] = *text
		}
	}
	l.log.Warn(message, details...)
}
