package kafka

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// confirmedFor is how long the broker's word stands. It keeps a member for sessionTimeout after that, which leaves time for a post's deadline.
const confirmedFor = 2 * time.Second

// membership asks the broker whether the group still has this member. The client finds out only some time after a pause.
type membership struct {
	client  *kgo.Client
	group   string
	askedAt time.Time
}

// confirm fails unless it has.
func (m *membership) confirm(ctx context.Context) error {
	if time.Since(m.askedAt) > confirmedFor {
		request, sent := kmsg.NewPtrHeartbeatRequest(), time.Now()
		request.Group = m.group
		request.MemberID, request.Generation = m.client.GroupMetadata()
		asking, stop := context.WithTimeout(ctx, commitTimeout)
		reply, err := request.RequestWith(asking, m.client)
		if stop(); err == nil {
			err = kerr.ErrorForCode(reply.ErrorCode)
		}
		if err != nil && !errors.Is(err, kerr.RebalanceInProgress) {
			return fmt.Errorf("the broker does not confirm that the partitions are still this member's: %w", err)
		}
		m.askedAt = sent
	}
	return nil
}
