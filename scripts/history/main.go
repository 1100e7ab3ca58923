// Command history gives an empty table months of readings for the measuring scripts. It writes a segment for each line and day, as a
// cluster's merges would have, and has the cluster adopt them as a restore does.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"shoal/internal/contract/scan"
	"shoal/internal/storage/command"
	"shoal/internal/storage/export"
	"shoal/internal/storage/segment"
	"shoal/internal/tools/backup"
	"shoal/internal/tools/client"
	"shoal/internal/values/keys"
)

var (
	table   = flag.String("table", "readings", "the table")
	lines   = flag.Int("lines", 1, "lines of the plant old")
	devices = flag.Int("devices", 256, "devices of a line")
	sensors = flag.Int("sensors", 2, "sensors of a device")
	days    = flag.Int("days", 396, "days, which end at the last midnight UTC")
	period  = flag.Duration("period", 20*time.Second, "the time between a sensor's readings")
)

const day, lastValue = int64(24 * time.Hour / time.Microsecond), 50

var end = time.Now().UnixMicro() / day * day

func device(line, number int) keys.Key {
	return keys.Device("old", fmt.Sprintf("l%04d", line), fmt.Sprintf("d%04d", number))
}

// writeDay draws random walks with two decimals.
func writeDay(line int, start int64) export.File {
	var memory bytes.Buffer
	w, count := segment.NewWriter(&memory, segment.NewID(), segment.Summarized), day/period.Microseconds()
	times, values := make([]int64, count), make([]float64, count)
	for n := range *sensors * *devices {
		for i, level := count-1, 100*lastValue; i >= 0; i, level = i-1, level+rand.IntN(201)-100 {
			times[i], values[i] = start+day-(count-i)*period.Microseconds(), float64(level)/100
		}
		check(w.Add(fmt.Sprint("s", n / *devices), device(line, n%*devices), times, values))
	}
	info, err := w.Finish()
	check(err)
	return export.File{Part: info.Part(), Source: segment.Memory(memory.Bytes()), Final: true}
}

func lineSensors(line int) []byte {
	var a command.Adoption
	for n := range *sensors * *devices {
		times := scan.Window{From: end - int64(*days)*day, To: end - period.Microseconds()}
		a.Sensors = append(a.Sensors, command.AdoptedSensor{Device: device(line, n / *sensors), Name: fmt.Sprint("s", n%*sensors), Window: times, Last: lastValue})
	}
	return a.Encode(nil)
}

func main() {
	flag.Parse()
	ctx, target, id := context.Background(), client.Target(flag.Args()), int64(0)
	connection, err := target.Connect(ctx, 0)
	check(err)
	check(connection.QueryRow(ctx, "SELECT shoal.begin_restore($1)", *table).Scan(&id))
	var writing errgroup.Group
	workers := 2 * runtime.GOMAXPROCS(0)
	for worker := range workers {
		writing.Go(func() (err error) {
			link := client.Link{Target: target, Nth: worker}
			for n := worker; n < *lines**days && err == nil; n += workers {
				line, earlier := n%*lines, n / *lines
				file := writeDay(line, end-int64(*days-earlier)*day)
				err = link.Retry(ctx, func(c *pgx.Conn) error { return backup.AdoptFile(ctx, c, id, file) })
			}
			return err
		})
	}
	check(writing.Wait())
	for line := range *lines {
		_, err = connection.Exec(ctx, "SELECT shoal.adopt($1, $2)", id, lineSensors(line))
		check(err)
	}
	_, err = connection.Exec(ctx, "SELECT shoal.end_restore($1)", id)
	check(err)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
