package torture_test

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"shoal/internal/system/objects/s3test"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
	"shoal/internal/tools/torture"
)

func TestMain(m *testing.M) { clitest.Main(m) }

func TestPromisesHold(t *testing.T) { runScenarios(t, "", torture.Scenarios()...) }

func TestPromisesHoldWithHistoryInABucketThatFails(t *testing.T) {
	tier.Long(t)
	server := s3test.Start(t)
	server.SetFaults(s3test.Sometimes(1, 10, append(s3test.Passing, s3test.FlipReply)...))
	for name, value := range server.Variables {
		t.Setenv(name, value)
	}
	runScenarios(t, s3test.Address, "empty-disk", "backup", "random")
}

func runScenarios(t *testing.T, bucket string, scenarios ...string) {
	for _, scenario := range scenarios {
		t.Run(scenario, func(t *testing.T) {
			if scenario != "minority" {
				tier.Long(t)
			}
			if scenario != "overload" && scenario != "hubs" && scenario != "standing" { // Each would starve the others.
				t.Parallel()
			}
			// A test machine may be busy, so only `shoal torture` holds errors to their 2 s.
			err := torture.Run(t.Context(), torture.Config{
				Program: clitest.Program(t), Dir: os.TempDir(), Scenarios: []string{scenario}, Seed: rand.Uint64N(1_000_000_000),
				Bucket: bucket, Nodes: 4, Duration: 10 * time.Second, ErrorLimit: 4 * torture.PromisedErrorLimit, Output: t.Output(),
				SyncDelay: clitest.SyncDelay,
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
