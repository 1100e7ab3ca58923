// Command changes sends changes to work orders and equipment beside a run of veltra, and prints how long they took from when they were due.
// Nine in ten go to the hot devices, by their popularity. None changes an answer that the run checks.
//
// It follows the run's progress on its input, and takes each of its phases in turn. A phase is SHAPE/ORDER/SESSIONS/RATE. In the order "device",
// a device's changes wait for each other and take any free session. In "session", each device has its session. In "none", they wait for nothing.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"shoal/internal/values/sqlstate"
)

var (
	length = flag.Duration("length", 5*time.Second, "how long each phase lasts")
	phases = flag.String("phases", "key/device/64/500", "the phases, separated by spaces")
)

const (
	hotDevices, hotShare = 1000, 0.9
	lines, devices       = 8, 1500

	byKey     = "plant = '{plant}' AND line = '{line}' AND device = '{device}'"
	update    = "UPDATE equipment SET vendor = 'vendor-{id}' WHERE " + byKey
	insertAny = "INSERT INTO work_orders VALUES ('{plant}', '{line}', '{device}', %s, 'closed', 1, now(), 'Inspection')"
)

// shapes has the statements of each kind of change.
var shapes = map[string][]string{
	"key":         {update},
	"insert":      {fmt.Sprintf(insertAny, "{id}")},
	"upsert":      {fmt.Sprintf(insertAny, "1000000") + " ON CONFLICT (plant, line, device, id) DO UPDATE SET priority = work_orders.priority + 1"},
	"condition":   {"UPDATE work_orders SET priority = priority + 1 WHERE " + byKey + " AND id < 1000"},
	"neighbours":  {"UPDATE equipment SET vendor = 'vendor-{id}' WHERE plant = '{plant}' AND line = '{line}' AND device BETWEEN '{device}' AND '{fifth}'"},
	"row":         {"UPDATE equipment SET vendor = 'vendor-{id}' WHERE plant = '{plant}' AND line = '{line}' AND device = 'd0001'"},
	"transaction": {"BEGIN", fmt.Sprintf(insertAny, "{id}"), update, "COMMIT"},
}

type device struct {
	plant, line string
	number      int
}

// firstHot is the first of the hot devices.
var firstHot atomic.Pointer[device]

// follow closes measuring once the run measures.
func follow(measuring chan struct{}) {
	jump, second := regexp.MustCompile(`devices from /(\w+)/(\w+)/d(\d+)`), regexp.MustCompile(`^ *0 s .*queries/s`)
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		if found := jump.FindStringSubmatch(in.Text()); found != nil {
			number, _ := strconv.Atoi(found[3])
			firstHot.Store(&device{found[1], found[2], number})
		} else if second.MatchString(in.Text()) {
			close(measuring)
		}
	}
}

func draw() device {
	d := *firstHot.Load()
	if rand.Float64() >= hotShare {
		return device{d.plant, fmt.Sprint("l", 1+rand.IntN(lines)), 1 + rand.IntN(devices-1)}
	}
	// The chance of rank k falls as 1/k.
	d.number += int(math.Pow(2*hotDevices, rand.Float64())/2+0.5) - 1
	return d
}

// phase is the sessions of one phase, and what they have measured.
type phase struct {
	statements []string
	order      string
	rate       float64
	sessions   []*pgx.Conn
	free       chan *pgx.Conn

	mu      sync.Mutex
	took    []time.Duration
	busy    time.Duration
	retries int
}

func newPhase(name string) *phase {
	parts := strings.Split(name, "/")
	if len(parts) != 4 || shapes[parts[0]] == nil {
		log.Fatalf("%q is no phase", name)
	}
	count, _ := strconv.Atoi(parts[2])
	rate, _ := strconv.ParseFloat(parts[3], 64)
	p := &phase{statements: shapes[parts[0]], order: parts[1], rate: rate, free: make(chan *pgx.Conn, count)}
	for i := range count {
		conn, err := pgx.Connect(context.Background(), flag.Arg(i%flag.NArg()))
		if err != nil {
			log.Fatal(err)
		}
		p.sessions = append(p.sessions, conn)
		p.free <- conn
	}
	return p
}

func (p *phase) run() {
	var running sync.WaitGroup
	last := map[any]chan struct{}{}
	for due, end := time.Now(), time.Now().Add(*length); due.Before(end); due = due.Add(time.Duration(rand.ExpFloat64() / p.rate * float64(time.Second))) {
		time.Sleep(time.Until(due))
		d, own, at, done := draw(), (*pgx.Conn)(nil), due, make(chan struct{})
		var before chan struct{}
		switch p.order {
		case "device":
			before, last[d] = last[d], done
		case "session":
			own = p.sessions[d.number%len(p.sessions)]
			before, last[own] = last[own], done
		}
		running.Go(func() {
			defer close(done)
			if before != nil {
				<-before
			}
			if own == nil {
				own = <-p.free
				defer func() { p.free <- own }()
			}
			p.change(own, d, at)
		})
	}
	running.Wait()
}

func (p *phase) change(conn *pgx.Conn, d device, due time.Time) {
	fill := strings.NewReplacer(
		"{plant}", d.plant, "{line}", d.line, "{device}", fmt.Sprintf("d%04d", d.number), "{fifth}", fmt.Sprintf("d%04d", d.number+4),
		"{id}", fmt.Sprint(1<<32+rand.Int64N(1<<50)),
	)
	began, retries := time.Now(), 0
	for i := 0; i < len(p.statements); i++ {
		_, err := conn.PgConn().Exec(context.Background(), fill.Replace(p.statements[i])).ReadAll()
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == sqlstate.Conflict {
			i, retries = -1, retries+1
		} else if err != nil {
			log.Fatal(err)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.took, p.busy, p.retries = append(p.took, time.Since(due)), p.busy+time.Since(began), p.retries+retries
}

func (p *phase) String() string {
	slices.Sort(p.took)
	at := func(quantile float64) float64 { return p.took[int(quantile*float64(len(p.took)-1))].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f, p99 %.1f, max %.0f, mean at the store %.1f; %d retries", at(0.5), at(0.99), at(1), p.busy.Seconds()*1000/float64(len(p.took)), p.retries)
}

func main() {
	flag.Parse()
	measuring := make(chan struct{})
	go follow(measuring)
	names := strings.Fields(*phases)
	var all []*phase
	for _, name := range names {
		all = append(all, newPhase(name))
	}
	<-measuring
	for i, p := range all {
		p.run()
		fmt.Printf("%s: %v\n", names[i], p)
	}
}
