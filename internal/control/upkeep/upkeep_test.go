package upkeep_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/control/upkeep"
	"shoal/internal/system/wait"
)

// start returns a function that stops the runner, and waits for it. It starts at a tick of every period, so that rounds can be counted.
func start(t *testing.T, r *upkeep.Runner) (stop func()) {
	time.Sleep(wait.UntilTick(time.Minute))
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		r.Run(ctx)
		close(done)
	}()
	return func() {
		cancel()
		<-done
	}
}

func TestAFailedRoundIsLoggedAndTriedAgainLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		var rounds []time.Time
		r := &upkeep.Runner{Log: slog.New(slog.NewTextHandler(&log, nil))}
		r.Register(upkeep.Job{Every: time.Second, Retry: time.Minute, Failure: "it is put off", Level: slog.LevelWarn, Round: func(context.Context) error {
			if rounds = append(rounds, time.Now()); len(rounds) <= 2 {
				return errors.New("no majority")
			}
			return nil
		}})
		stop := start(t, r)
		time.Sleep(5 * time.Minute)
		stop()
		if gaps := []time.Duration{rounds[2].Sub(rounds[1]), rounds[4].Sub(rounds[3])}; !slices.Equal(gaps, []time.Duration{time.Minute, time.Second}) {
			t.Errorf("the pauses after a failure and a success are %v", gaps)
		}
		if strings.Count(log.String(), `level=WARN msg="it is put off" error="no majority"`) != 2 {
			t.Errorf("the log is %s", &log)
		}
	})
}

func TestOnlyTheElectedNodeRunsAJobOrIsLateWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var elected atomic.Bool
		var rounds atomic.Int64
		r := &upkeep.Runner{Log: slog.New(slog.DiscardHandler), IsElected: elected.Load}
		job := r.Register(upkeep.Job{Every: time.Second, On: upkeep.Elected, Round: func(context.Context) error {
			rounds.Add(1)
			return errors.ErrUnsupported
		}})
		defer start(t, r)()
		time.Sleep(time.Second / 2)
		for _, leads := range []bool{false, true, false} {
			elected.Store(leads)
			time.Sleep(time.Minute)
			if ran, delay := rounds.Swap(0), job.Delay(); leads && (ran != 60 || delay < 59*time.Second) || !leads && (ran != 0 || delay != 0) {
				t.Errorf("with elected %t, it ran %d rounds, and is %v late", leads, ran, delay)
			}
		}
	})
}

func TestAWaitingJobDelaysNoOtherAndStoppingAwaitsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		var rounds int
		var ended bool
		r := &upkeep.Runner{Log: slog.New(slog.NewTextHandler(&log, nil))}
		r.Register(upkeep.Job{Every: time.Second, Round: func(ctx context.Context) error {
			<-ctx.Done()
			time.Sleep(time.Second)
			ended = true
			return ctx.Err()
		}})
		r.Register(upkeep.Job{Every: time.Second, Round: func(context.Context) error {
			rounds++
			return nil
		}})
		stop := start(t, r)
		time.Sleep(time.Minute + time.Second/2)
		if stop(); !ended || rounds != 60 || log.Len() > 0 {
			t.Errorf("the waiting round has ended: %t; the other job had %d, and the log is %q", ended, rounds, &log)
		}
	})
}

func TestAJobThatKeepsFailingIsNamedUntilItPasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mended atomic.Bool
		r := &upkeep.Runner{Log: slog.New(slog.DiscardHandler)}
		r.Register(upkeep.Job{Every: time.Second, Failure: "it is put off", Round: func(context.Context) error {
			if mended.Load() {
				return nil
			}
			return errors.New("no room")
		}})
		defer start(t, r)()
		for _, step := range []struct {
			mended bool
			after  time.Duration
			want   string
		}{{false, 50 * time.Second, ""}, {false, 20 * time.Second, "it is put off: no room"}, {true, 2 * time.Second, ""}, {false, 50 * time.Second, ""}} {
			mended.Store(step.mended)
			if time.Sleep(step.after); r.Stalled() != step.want {
				t.Errorf("%+v: got %q", step, r.Stalled())
			}
		}
	})
}
