package segments

import (
	"testing"
	"time"

	"shoal/internal/clock/clocktest"
	"shoal/internal/contract/backend"
	"shoal/internal/replication/replica"
	"shoal/internal/storage/command"
	"shoal/internal/system/wait"
	"shoal/internal/values/catalog"
)

// leadRangeWithReadings is leadIdleRange for one that has readings of table 1 at some times, and a cut above them.
func leadRangeWithReadings(t *testing.T, times ...int64) (*merger, led) {
	s, r := leadIdleRange(t, &clocktest.Clock{Now: wait.Uptime})
	var readings []backend.Reading
	for _, at := range times {
		readings = append(readings, backend.Reading{Table: 1, Device: secondDevice, Sensor: "s", Time: at})
	}
	stamp, _, err := s.replicas.Host.Write(t.Context(), replica.Proposal{Range: r.ID, Command: command.EncodeReadings(nil, readings)})
	if err == nil {
		err = s.propose(t.Context(), r.ID, stamp+1, &command.Sealing{Kind: command.Cut, Span: r.Span})
	}
	if err != nil {
		t.Fatal(err)
	}
	return s, r
}

func TestASealComparesTheExpiredReadingsThatARollupStillNeeds(t *testing.T) {
	_, r := leadRangeWithReadings(t, 5, 15, 25)
	c := &catalog.Catalog{
		Tables:     map[string]*catalog.Table{"frozen": {ID: 2, Source: 1}},
		Retentions: map[catalog.TableID]catalog.Retention{1: {Period: time.Hour, Freed: 20}},
		Freezes:    map[catalog.TableID]catalog.Freeze{2: {Source: 1, Before: 10}},
	}
	terms, err := r.sealTerms(c)
	if err != nil {
		t.Fatal(err)
	}
	if digest, err := r.data.DigestUnsealed(t.Context(), terms); digest.Readings != 2 || err != nil {
		t.Errorf("the voters compare %d readings, with the error %v", digest.Readings, err)
	}
}
