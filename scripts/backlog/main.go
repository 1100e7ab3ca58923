// Command backlog loads old readings in a closed loop for the measuring scripts. Each gateway has a connection of its own, and
// some senders take the gateways in turn. It then checks the number and the sum of what was saved.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

var (
	clusterFile = flag.String("cluster", "cluster.json", "the file that `shoal local` wrote")
	plant       = flag.String("plant", "backlog", "a plant that has no readings yet")
	gateways    = flag.Int("gateways", 2000, "gateways, of which 30 make a line")
	senders     = flag.Int("senders", 32, "requests at a time")
	devices     = flag.Int("devices", 50, "devices of a gateway, each with five sensors")
	steps       = flag.Int("steps", 4, "readings of each sensor in a request")
	age         = flag.Duration("age", time.Hour, "the age of the first readings, which are 100 ms apart")
	duration    = flag.Duration("duration", 10*time.Second, "how long to send")
	bySQL       = flag.Bool("sql", false, "send INSERTs in place of posts")
)

var sensors = []string{"vibration", "temperature", "pressure", "current", "speed"}

type node struct {
	SQL  string `json:"sql_url"`
	HTTP string `json:"http_url"`
}

type cluster struct {
	Token string `json:"token"`
	Nodes []node `json:"nodes"`
}

// gateway belongs to one sender at a time.
type gateway struct {
	number int
	node   node
	token  string
	client http.Client
	conn   *pgx.Conn
	// next is the time of its next readings, in milliseconds.
	next int64
	// count and sum are of the readings that it has made, which are whole numbers of quarters.
	count, quarters int64
	times           []time.Duration
	repeats         int
}

func (g *gateway) appendValue(dst []byte) []byte {
	quarters := 200 + rand.Int64N(100)
	g.count, g.quarters = g.count+1, g.quarters+quarters
	return append(strconv.AppendInt(dst, quarters/4, 10), [...]string{".0", ".25", ".5", ".75"}[quarters%4]...)
}

func (g *gateway) appendLines(dst []byte) []byte {
	for device := range *devices {
		series := fmt.Sprintf("readings,plant=%s,line=l%03d,device=d%04d", *plant, g.number/30, g.number%30**devices+device)
		for step := range int64(*steps) {
			dst = append(dst, series...)
			for i, sensor := range sensors {
				dst = g.appendValue(append(append(append(dst, " ,"[min(i, 1)]), sensor...), '='))
			}
			dst = append(strconv.AppendInt(append(dst, ' '), g.next+100*step, 10), '\n')
		}
	}
	return dst
}

func (g *gateway) appendInsert(dst []byte) []byte {
	dst = append(dst, "INSERT INTO readings (plant, line, device, ts, sensor, value) VALUES "...)
	for step := range int64(*steps) {
		at := time.UnixMilli(g.next + 100*step).UTC().Format(time.RFC3339Nano)
		for device := range *devices {
			row := fmt.Sprintf("('%s','l%03d','d%04d','%s','", *plant, g.number/30, g.number%30**devices+device, at)
			for _, sensor := range sensors {
				dst = append(g.appendValue(append(append(append(dst, row...), sensor...), "',"...)), "),"...)
			}
		}
	}
	return dst[:len(dst)-1]
}

func (g *gateway) post(body []byte) error {
	request, err := http.NewRequest(http.MethodPost, g.node.HTTP+"/api/v2/write?precision=ms", bytes.NewReader(body))
	check(err)
	request.Header.Set("Authorization", "Token "+g.token)
	reply, err := g.client.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if text, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusNoContent {
		return fmt.Errorf("%s: %s", reply.Status, text)
	}
	return nil
}

func (g *gateway) insert(body []byte) error {
	_, err := g.conn.PgConn().Exec(context.Background(), string(body)).ReadAll()
	return err
}

// send saves the gateway's next readings, and returns the buffer.
func (g *gateway) send(buffer []byte) []byte {
	const mostRepeats = 100
	encode, save := g.appendLines, g.post
	if *bySQL {
		encode, save = g.appendInsert, g.insert
	}
	buffer, began := encode(buffer[:0]), time.Now()
	for err := save(buffer); err != nil; err = save(buffer) {
		if g.repeats++; g.repeats > mostRepeats {
			log.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	g.next, g.times = g.next+100*int64(*steps), append(g.times, time.Since(began))
	return buffer
}

func main() {
	flag.Parse()
	var c cluster
	text, err := os.ReadFile(*clusterFile)
	check(err)
	check(json.Unmarshal(text, &c))
	all, idle := make([]*gateway, *gateways), make(chan *gateway, *gateways)
	for i, number := range rand.Perm(*gateways) {
		all[i] = &gateway{number: number, node: c.Nodes[i%len(c.Nodes)], token: c.Token, next: time.Now().Add(-*age).UnixMilli()}
		if all[i].client.Transport = new(http.Transport); *bySQL {
			all[i].conn, err = pgx.Connect(context.Background(), all[i].node.SQL)
			check(err)
		}
		idle <- all[i]
	}
	var running sync.WaitGroup
	began := time.Now()
	for range *senders {
		running.Go(func() {
			for buffer := []byte(nil); time.Since(began) < *duration; {
				g := <-idle
				buffer = g.send(buffer)
				idle <- g
			}
		})
	}
	running.Wait()
	report(c, all, time.Since(began))
}

func report(c cluster, all []*gateway, took time.Duration) {
	var total gateway
	for _, g := range all {
		total.count, total.quarters, total.repeats = total.count+g.count, total.quarters+g.quarters, total.repeats+g.repeats
		total.times = append(total.times, g.times...)
	}
	slices.Sort(total.times)
	millis := func(percent int) float64 { return total.times[len(total.times)*percent/100].Seconds() * 1000 }
	fmt.Printf("%.0f thousand readings/s; a request took %.1f ms, p99 %.1f; %d repeats\n", float64(total.count)/took.Seconds()/1000, millis(50), millis(99), total.repeats)
	conn, err := pgx.Connect(context.Background(), c.Nodes[0].SQL)
	check(err)
	var count int64
	var sum float64
	check(conn.QueryRow(context.Background(), "SELECT count(*), sum(value) FROM readings WHERE plant = $1", *plant).Scan(&count, &sum))
	if count != total.count || 4*sum != float64(total.quarters) {
		log.Fatalf("the store has %d readings of %d, with a sum of %v and not %v", count, total.count, sum, float64(total.quarters)/4)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
