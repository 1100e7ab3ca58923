package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"shoal/internal/contract/backend"
	"shoal/internal/server/node/nodetest"
	"shoal/internal/tests/tier"
	"shoal/internal/tools/client"
)

func TestFullDisksRefuseNewDataAndNothingElse(t *testing.T) {
	tier.Long(t)
	s := startSessions(t, 3)
	s.must(s.admin, "INSERT INTO equipment (plant, line, device) VALUES ('p', 'l', 'a'), ('p', 'l', 'b')")
	saved := 0
	// awaitCode inserts readings until one gets the code.
	awaitCode := func(want string) {
		t.Helper()
		s.Eventually(func(ctx context.Context) error {
			_, err := s.admin.Exec(ctx, "INSERT INTO readings VALUES ('p', 'l', 'a', 's', to_timestamp($1), 1)", saved)
			if err == nil {
				saved++
			}
			if client.Code(err) != want {
				return fmt.Errorf("got %w, want code %q", err, want)
			}
			return nil
		})
	}

	s.SetFreeDisk(0, 1)
	s.SetFreeDisk(1, 1)
	awaitCode(pgerrcode.DiskFull)
	s.await(s.admin, "1,2", "SELECT string_agg(node_id::text, ',' ORDER BY node_id) FROM shoal.nodes WHERE problem = 'disk full'")
	s.expect(s.admin, "UPDATE equipment SET model = 'm'", pgerrcode.DiskFull)
	// These have many commands under way when the first is refused. The second is spooled.
	for _, devices := range []int{1000, 3000} {
		s.expect(s.admin, fmt.Sprintf("INSERT INTO readings SELECT 'p', 'l', 'd' || n, 's', to_timestamp(i), 1 FROM generate_series(1, %d) n, generate_series(1, 100) i", devices), pgerrcode.DiskFull)
	}
	s.must(s.admin, "DELETE FROM equipment WHERE device = 'b'")
	s.must(s.admin, "ALTER SYSTEM SET shoal.retention = '90 years'")
	s.await(s.admin, "1", "SELECT count(*) FROM equipment")
	s.must(s.admin, "TRUNCATE work_orders")
	s.must(s.admin, "DELETE FROM equipment; DROP TABLE work_orders")

	s.SetFreeDisk(1, 1<<29)
	awaitCode("")
	s.await(s.admin, fmt.Sprint(saved), "SELECT count(*) FROM readings")
}

func TestFullDisksRefuseADeletionThatWouldUseUpTheirReserve(t *testing.T) {
	tier.NoRace(t)
	s := startSessions(t, 1)
	s.must(s.admin, "CREATE TABLE curves (id int PRIMARY KEY, curve text)")
	s.Await(0, "", "INSERT INTO curves SELECT g, repeat('x', 100000) FROM generate_series(1, 200) g ON CONFLICT DO NOTHING")
	s.SetFreeDisk(0, 1)
	s.Eventually(func(ctx context.Context) error {
		// This changes no value, and shows when the node has measured its disk.
		if _, err := s.admin.Exec(ctx, "UPDATE curves SET curve = curve"); err == nil || !strings.Contains(err.Error(), "old versions") {
			return fmt.Errorf("an update of 20 MB gave %w", err)
		}
		return nil
	})
	s.Eventually(func(ctx context.Context) error {
		if _, err := s.admin.Exec(ctx, "DELETE FROM curves"); client.Code(err) != pgerrcode.DiskFull {
			return fmt.Errorf("a deletion of 20 MB gave %w", err)
		}
		return nil
	})
	s.Await(0, "", "DELETE FROM curves WHERE id = 1")
	s.Await(0, "199", "SELECT count(*) FROM curves")
	s.Await(0, "", "DROP TABLE IF EXISTS curves")
}

func TestFullDisksRefuseALargeDeletionFromTheMomentThatTheirNodesStart(t *testing.T) {
	tier.NoRace(t)
	// One node serves before its first round of gossip.
	s := startSessions(t, 1)
	s.must(s.admin, "CREATE TABLE curves (id int PRIMARY KEY, curve text)")
	s.Await(0, "", "INSERT INTO curves SELECT g, repeat('x', 100000) FROM generate_series(1, 200) g ON CONFLICT DO NOTHING")
	s.Stop(0)
	s.SetFreeDisk(0, 1)
	s.Restart(0)
	var err error
	s.Eventually(func(ctx context.Context) error {
		var connection *pgx.Conn
		if connection, err = pgx.Connect(ctx, s.SQLURL(0)); err != nil {
			return err
		}
		defer connection.Close(ctx)
		if _, err = connection.Exec(ctx, "DELETE FROM curves"); client.Code(err) == pgerrcode.DiskFull {
			return nil
		}
		return err
	})
	if err == nil {
		t.Error("a deletion of 20 MB was let through")
	}
}

func TestALargeRequestNeedsRoomForAllOfIt(t *testing.T) {
	tier.NoRace(t)
	s := startSessions(t, 1)
	// That is far from full. The statement is small, and stores its text for each sensor. Its repeats store nothing.
	s.SetFreeDisk(0, 120<<20)
	const large = "INSERT INTO text_readings SELECT 'p', 'l', 'd', 's' || n, to_timestamp(1), repeat('x', 60000) FROM generate_series(1, 200) n"
	const small = "INSERT INTO text_readings VALUES ('p', 'l', 'd', 'small', to_timestamp(1), 'x')"
	s.Eventually(func(ctx context.Context) error {
		for _, step := range [][2]string{{small, ""}, {large, pgerrcode.DiskFull}, {small, ""}} {
			if _, err := s.admin.Exec(ctx, step[0]); client.Code(err) != step[1] {
				return fmt.Errorf("%s: got %w, want code %q", step[0], err, step[1])
			} else if err != nil && !strings.Contains(err.Error(), "a request of this size") {
				// The first large request may be let in, and then the disk is truly full until it is saved.
				return fmt.Errorf("the refusal does not blame the request's size: %w", err)
			}
		}
		return nil
	})
}

func TestLargeRequestsDoNotAllCountOnTheSameRoom(t *testing.T) {
	tier.NoRace(t)
	s := startSessions(t, 1)
	// There is room for one of these at a time, and this disk never says that it has less.
	s.SetFreeDisk(0, 300<<20)
	const large = "INSERT INTO text_readings SELECT 'p', 'l', 'd', 's' || n, to_timestamp(1), repeat('x', 60000) FROM generate_series(1, 200) n"
	s.Eventually(func(ctx context.Context) error {
		if _, err := s.admin.Exec(ctx, large); client.Code(err) != pgerrcode.DiskFull {
			return fmt.Errorf("the last of many requests gave %w", err)
		}
		return nil
	})
}

func TestADiskIsFullOnceItHasNoRoomToSaveTheRecentReadings(t *testing.T) {
	tier.Long(t)
	s := startSessions(t, 1)
	// A twentieth is always kept free, and this disk never says that it has less.
	s.SetFreeDisk(0, 1<<30/20+1<<20)
	const insert = "INSERT INTO readings SELECT 'p', 'l', 'd' || n / 20, 's' || n % 20, to_timestamp(i), random() FROM generate_series(1, 5000) n, generate_series(1, 60) i"
	s.await(s.admin, "0", "SELECT count(*) FROM shoal.nodes WHERE problem = 'disk full'")
	if _, err := s.admin.Exec(t.Context(), insert); err != nil {
		t.Log(err)
	}
	s.await(s.admin, "1", "SELECT count(*) FROM shoal.nodes WHERE problem = 'disk full'")
}

func TestANodeOffersNewReplicasNoRoomThatItsRecentReadingsNeed(t *testing.T) {
	tier.Long(t)
	s := startSessions(t, 1)
	// New replicas leave a tenth free.
	s.SetFreeDisk(0, 1<<30/10+1<<19)
	awaitRoom := func(want bool) {
		t.Helper()
		s.Eventually(func(ctx context.Context) error {
			nodes, err := s.Node(0).Admin().Nodes(ctx)
			if err == nil && (!nodes[0].Room.Measured || nodes[0].Room.Holds(1, 0) != want) {
				err = fmt.Errorf("the node has the room %+v", nodes[0].Room)
			}
			return err
		})
	}
	awaitRoom(true)
	s.must(s.admin, "INSERT INTO readings SELECT 'p', 'l', 'd' || n / 20, 's' || n % 20, to_timestamp(i), random() FROM generate_series(1, 10000) n, generate_series(1, 20) i")
	awaitRoom(false)
}

func TestANewReplicaNeedsRoomToSaveItsRecentReadingsAgain(t *testing.T) {
	room := backend.Room{Measured: true, Bytes: 15 << 20, Sensors: 1e6}
	if !room.Holds(10<<20, 100) || room.Holds(10<<20, 10_000) {
		t.Error("10 MiB of archive should fit in 15, and 10 MiB of recent readings should not")
	}
}

func TestFullDisksDoNotKeepARollupFromLettingReadingsGo(t *testing.T) {
	s := startSessions(t, 1)
	s.Await(0, "", "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(60 * i), i FROM generate_series(1, 5000) i")
	s.must(s.admin, "CREATE MATERIALIZED VIEW hourly WITH (timescaledb.continuous) AS SELECT time_bucket('1 hour', ts), count(*) FROM readings GROUP BY 1")
	s.SetFreeDisk(0, 1)
	s.await(s.admin, "disk full", "SELECT problem FROM shoal.nodes")
	s.must(s.admin, "ALTER TABLE readings SET (retention = '1 day')")
	s.must(s.admin, "SELECT shoal.free_expired('readings')")
	s.await(s.admin, "5000", "SELECT sum(count)::text FROM hourly, shoal.rollups WHERE frozen_before > '2000-01-01'")
}

func TestFullDisksFreezeNoMoreThanTheyCanBearUntilThatIsFreed(t *testing.T) {
	tier.Long(t)
	s := startSessions(t, 1)
	s.must(s.admin, "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(60 * i), i FROM generate_series(1, 50000) i")
	s.must(s.admin, "CREATE MATERIALIZED VIEW minutes WITH (timescaledb.continuous) AS SELECT time_bucket('1 min', ts), count(*), min(value), max(value) FROM readings GROUP BY 1")
	s.SetFreeDisk(0, 1)
	s.await(s.admin, "disk full", "SELECT problem FROM shoal.nodes")
	s.must(s.admin, "ALTER TABLE readings SET (retention = '1 day')")
	s.must(s.admin, "SELECT shoal.free_expired('readings')")
	const frozen = "SELECT (sum(value) BETWEEN 10000 AND 25000)::text FROM frozen_minutes WHERE sensor LIKE 'count:%' HAVING count(*) > 0"
	s.await(s.admin, "true", frozen)
	time.Sleep(2 * time.Second)
	s.await(s.admin, "true", frozen)
	s.await(s.admin, "50000", "SELECT sum(count)::text FROM minutes")
}

func TestFreezingWaitsWhileFullDisksHaveNothingToLend(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := nodetest.Start(t, 1)
	c.Await(0, "", "INSERT INTO readings SELECT 'p', 'l', 'd', 's', to_timestamp(60 * i), i FROM generate_series(1, 5000) i")
	c.Await(0, "", "CREATE MATERIALIZED VIEW hourly WITH (timescaledb.continuous) AS SELECT time_bucket('1 hour', ts), count(*) FROM readings GROUP BY 1")
	c.SetFreeDisk(0, 0)
	c.Await(0, "disk full", "SELECT problem FROM shoal.nodes")
	c.Await(0, "", "ALTER TABLE readings SET (retention = '1 day')")
	c.Await(0, "", "SELECT shoal.free_expired('readings')")
	time.Sleep(3 * time.Second)
	c.Await(0, "0", "SELECT count(*) FROM frozen_hourly")
	// The disk is still full then.
	c.SetFreeDisk(0, 48<<20)
	c.Await(0, "5000", "SELECT sum(value) FROM frozen_hourly")
}
