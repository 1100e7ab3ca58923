package kafka_test

import (
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestMain(m *testing.M) { nodetest.Main(m) }
