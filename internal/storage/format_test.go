package storage

import (
	"flag"
	"maps"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"shoal/internal/contract/backend"
	"shoal/internal/contract/scan"
	"shoal/internal/contract/statemachine"
	"shoal/internal/storage/command"
	"shoal/internal/storage/keyspace"
	"shoal/internal/values/keys"
	"shoal/internal/values/wire"
)

var writeFixture = flag.Bool("write-fixture", false, "write the fixture of the current format, into a folder that does not exist yet")

const fixtureDir = "testdata/format-2"

// fixtureReadings are enough for archived blocks and a rollup, in both kinds of block.
func fixtureReadings() []backend.Reading {
	readings := steady(deviceA, epoch, 3000)
	for i := range readings {
		readings[i].Value /= 1000
	}
	readings[7].Value = math.Pi
	return readings
}

// makeFixture writes a store with a saved range, and returns the commands that follow the save.
func makeFixture(t *testing.T, fs vfs.FS) []byte {
	s, readings := must(openOn(fs, fixtureDir+"/store")), fixtureReadings()
	r := s.Create(statemachine.Part{ID: 7, Span: keyspace.Everything}, ignore).(*Range)
	appendReadings(r, 1, readings[:2800])
	appendReadings(r, 2, readings[2800:2802])
	expect(t, r, 2, change(command.Commit, request(1, keys.Global), mutation(keys.Global, 0, 1), mutation(deviceB, 0, 2)), command.Done)
	expect(t, r, 3, change(command.Prepare, request(2, deviceB), mutation(deviceB, 2, 3)), command.Done)
	check(t, await(func(done func(error)) { r.Save([]byte("state"), done) }))
	check(t, s.db.Flush())
	check(t, s.Close())
	last := decide(command.Decide, request(2, deviceB), command.Committed, 0)
	return wire.AppendBytes(wire.AppendBytes(nil, command.EncodeReadings(nil, readings[2802:])), last.Encode(nil))
}

func openFixture(from vfs.FS) *Store {
	fs := vfs.NewMem()
	must(vfs.Clone(from, fs, fixtureDir+"/store", "data"))
	return must(openOn(fs, "data"))
}

// Replicas that cut blocks or rollups differently would count readings twice once they had
// pulled each other's. If this fails, the change needs a new version.
func TestHistoryIsArchivedAsInTheFixture(t *testing.T) {
	if *writeFixture {
		check(t, os.WriteFile(fixtureDir+"/commands", makeFixture(t, vfs.Default), 0o644))
	}
	archive := func(from vfs.FS) map[string]string {
		s, entries := openFixture(from), map[string]string{}
		defer s.Close()
		check(t, s.db.Each([]byte{keyspace.KindBlock}, []byte{keyspace.KindBlock + 1}, func(key, value []byte) error {
			entries[string(key)] = string(value)
			return nil
		}))
		return entries
	}
	fresh := vfs.NewMem()
	makeFixture(t, fresh)
	if got, want := archive(fresh), archive(vfs.Default); len(want) == 0 || !maps.Equal(got, want) {
		t.Fatalf("the %d blocks and rollups differ from the fixture's %d", len(got), len(want))
	}
}

// If this fails, the change needs a new version.
func TestFixtureStillOpens(t *testing.T) {
	s := openFixture(vfs.Default)
	defer s.Close()
	recovered := must(s.Recover())[0]
	if recovered.ID != 7 || recovered.Span != keyspace.Everything || string(recovered.State) != "state" {
		t.Fatalf("recovered %+v", recovered.Part)
	}
	r := recovered.Data.(*Range)
	for log := wire.NewReader(must(os.ReadFile(fixtureDir + "/commands"))); log.Len() > 0; {
		if result := apply(r, 4, log.Bytes()); result.Status != command.Done {
			t.Fatalf("replay answered %+v", result)
		}
	}
	expectRows(t, r, 2, nil, 1, 2)
	expectRows(t, r, 4, nil, 1, 3)
	expectCount(t, r, 0, math.MinInt64, 0)
	expectCount(t, r, 1, math.MinInt64, 2800)

	var times []int64
	var values []float64
	for _, reading := range fixtureReadings() {
		times, values = append(times, reading.Time), append(values, reading.Value)
	}
	view := must(r.Open(Read{Span: keys.Point(deviceA), Stamp: 4}))
	defer view.Close()
	check(t, view.Batches(func(b scan.Batch) error {
		summary := make([]scan.Summary, 1)
		check(t, b.Summarize(readingsTable, 0, []int32{0}, allTime, ^scan.Need(0), summary))
		checkSummary(t, summary[0], times, values, ^scan.Need(0))
		return b.Readings(readingsTable, 0, 0, allTime, false, func(gotTimes []int64, got []float64) bool {
			if !slices.Equal(gotTimes, times[:len(got)]) || !sameBits(got, values[:len(got)]) {
				t.Fatalf("readings from %d on are wrong", gotTimes[0])
			}
			times, values = times[len(got):], values[len(got):]
			return true
		})
	}))
	if len(times) > 0 {
		t.Fatalf("%d readings are missing", len(times))
	}
}
