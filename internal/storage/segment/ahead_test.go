package segment

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/contract/backend"
	"shoal/internal/system/cpu"
	"shoal/internal/values/keys"
)

// elsewhere is a Remote that holds nothing, and takes delay for each read.
type elsewhere struct {
	*memory
	delay time.Duration
}

func (*elsewhere) Holds(ID) bool { return false }

func (e *elsewhere) ReadFrames(ref Ref, frames []byte, offset int64) error {
	time.Sleep(e.delay)
	return e.memory.ReadFrames(ref, frames, offset)
}

func TestALongReadOfABucketWaitsForItOnlyAFewTimes(t *testing.T) {
	const days, devices, period = 40, 20, 20_000_000
	source, files := newFiles()
	var parts []Part
	for start := int64(0); start < days*day; start += day {
		var all readings
		for at := start; at < start+day; at += period {
			all.times, all.values = append(all.times, at), append(all.values, float64(mix(uint64(at))))
		}
		info := source.write(t, func(w *Writer) (err error) {
			for i := range devices {
				err = errors.Join(err, w.Add("s", keys.Device("p", "l", fmt.Sprintf("%02d", i)), all.times, all.values))
			}
			return err
		})
		info.Bin = ArchiveBin(0)
		parts = append(parts, info.Part())
	}
	files.Source, files.Cache = &elsewhere{source, time.Second}, new(Cache)
	for name, q := range map[string]Query{"forward": {}, "in pieces": {}, "backward": {Backward: true}, "by weeks that start within an hour": {Summaries: true, Origin: hour / 2, Width: 7 * day}} {
		synctest.Test(t, func(t *testing.T) {
			var reader Reader
			reader.Reset(files, "s", parts, false)
			began, count := time.Now(), int64(0)
			q.Device, q.Window = keys.Device("p", "l", "07"), everyTime
			for reader.Seek(q); count < days*day/period; {
				piece, err := reader.Next()
				if check(t, err); piece.Done() {
					t.Fatalf("%s gave %d readings", name, count)
				} else if count += int64(len(piece.Times)); piece.Summary != nil {
					count += piece.Summary.Count
				} else if name == "in pieces" {
					q.Window.From = piece.Times[len(piece.Times)-1] + 1
					reader.Seek(q)
				}
			}
			if waits := time.Since(began) / time.Second; waits > 16 {
				t.Errorf("%s waited %d times", name, waits)
			}
		})
	}
	synctest.Test(t, func(t *testing.T) {
		var members []Member
		for i := range devices {
			members = append(members, Member{Device: keys.Device("p", "l", fmt.Sprintf("%02d", i)), Window: everyTime})
		}
		c, began := newChart(Query{Window: everyTime, Summaries: true, Only: cellFields, Width: hour}), time.Now()
		// It waits for the indexes, for rosters that may lie in two pieces, and for the totals.
		if count, _ := c.read(t, files, parts, members); count != devices*days*day/period || time.Since(began) > 4*time.Second {
			t.Errorf("totals gave %d readings of the line after %d waits", count, time.Since(began)/time.Second)
		}
	})
}

func TestAScanOfManySensorNamesReadsTheIndexOnlyAFewTimes(t *testing.T) {
	const names = 2000
	source, files := newFiles()
	files.Cache.SetLimit(0)
	info := source.write(t, func(w *Writer) (err error) {
		for i := range names {
			err = errors.Join(err, w.Add(fmt.Sprint("tag", i), deviceA, []int64{1}, []float64{1}))
		}
		return err
	})
	check(t, Scan{Files: files, Parts: []Part{info.Part()}, Span: info.Span, Window: everyTime}.Each(func(string, keys.Key, []int64, []float64) error { return nil }))
	// With no cache, each name takes its table twice, and its chunk.
	if reads := source.reads.Load(); reads > 3*names+10 {
		t.Errorf("%d names took %d reads", names, reads)
	}
}

func TestAReadThatKeepsPausingCountsAsLongWork(t *testing.T) {
	request := backend.WithArrival(t.Context(), backend.ArrivedAt(time.Now()))
	task := cpu.New(1, cpu.RealRuntime()).Start(request, "")
	defer task.Pause()
	for task.Worked() < backend.LongWork {
		Files{Task: task}.pause(false)()
		steady(1000)
	}
	if (Files{Task: task}).pause(false)(); request.Worked.Load() < int64(backend.LongWork) {
		t.Errorf("the request knows of %v of %v", time.Duration(request.Worked.Load()), task.Worked())
	}
}

func TestAWaitForABucketCountsAsLongWorkWhileItLasts(t *testing.T) {
	for _, forBucket := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			request := backend.WithArrival(t.Context(), backend.ArrivedAt(time.Now()))
			resume := Files{Task: new(cpu.Task).Fork(request)}.pause(forBucket)
			defer resume()
			time.Sleep(backend.LongWork)
			synctest.Wait()
			if worked := time.Duration(request.Worked.Load()); (worked >= backend.LongWork) != forBucket {
				t.Errorf("a wait for a bucket (%t) counts as %v of work", forBucket, worked)
			}
		})
	}
}
