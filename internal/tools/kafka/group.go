package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

var errNoCluster = errors.New("the cluster does not tell its id, as when a proxy passes only posts, and two clusters in one group would each get only some of the records; " +
	"let GET /destination through, or give a --group that no other cluster has")

// defaultGroup returns the group of a cluster and the table that has read some of the topics before, or else a new one.
//
// Two clusters or tables in one group would each get only some of the partitions. And a group's leader assigns only the topics that its own login may see,
// so commands with different topics start different groups.
func (c *consumer) defaultGroup(ctx context.Context, client *kgo.Client, cluster string) (string, error) {
	stem := fmt.Sprintf("shoal-%s-%.8s", c.Table, cluster)
	own := fmt.Sprintf("%s-%08x", stem, uint32(xxhash.Sum64String(strings.Join(slices.Sorted(slices.Values(c.Topics)), " "))))
	listed, err := kmsg.NewPtrListGroupsRequest().RequestWith(ctx, client)
	if err == nil {
		err = kerr.ErrorForCode(listed.ErrorCode)
	}
	if err != nil && !errors.Is(err, kerr.ClusterAuthorizationFailed) {
		return "", err
	}
	candidates := []string{own, stem}
	for i := 0; err == nil && i < len(listed.Groups); i++ {
		if name := listed.Groups[i].Group; strings.HasPrefix(name, stem+"-") && name != own {
			candidates = append(candidates, name)
		}
	}
	var readers []string
	for _, name := range candidates {
		if hasRead, err := c.hasReadTopics(ctx, client, name); err != nil {
			return "", err
		} else if hasRead {
			readers = append(readers, name)
		}
	}
	switch {
	case len(readers) == 0 || readers[0] == own:
		return own, nil
	case len(readers) > 1:
		return "", wrongSetting{fmt.Errorf("each of the groups %q has read some of these topics; name one with --group", readers)}
	}
	return readers[0], nil
}

// wrongSetting is an error that no further try can end.
type wrongSetting struct{ error }

// hasReadTopics reports whether a group has committed an offset in one of them.
func (c *consumer) hasReadTopics(ctx context.Context, client *kgo.Client, group string) (bool, error) {
	request := kmsg.NewPtrOffsetFetchRequest()
	request.Group = group
	reply, err := request.RequestWith(ctx, client)
	if err == nil {
		err = kerr.ErrorForCode(reply.ErrorCode)
	}
	if errors.Is(err, kerr.GroupAuthorizationFailed) || errors.Is(err, kerr.GroupIDNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return slices.ContainsFunc(reply.Topics, func(topic kmsg.OffsetFetchResponseTopic) bool {
		return c.sources.patternOf(topic.Topic) != nil &&
			slices.ContainsFunc(topic.Partitions, func(p kmsg.OffsetFetchResponseTopicPartition) bool { return p.Offset >= 0 })
	}), nil
}
