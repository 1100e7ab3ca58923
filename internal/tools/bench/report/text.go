package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// String lays the report out for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s at scale %g, seed %d: %s sensors, %d s, %s, %s\n\n", r.Workload, r.Scale, r.Seed,
		humanize.Comma(int64(r.Sensors)), r.Seconds, english.Plural(r.Nodes, "node", ""), english.Plural(r.Clients, "client", ""))

	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "ms\tcount\tfailed\tp50\tp99\tp99.9\tmax\tby value\tnodes asked\t")
	for _, kind := range r.Kinds {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t\n", kind.Name, kind.cells(), humanize.Comma(kind.ValuesChecked), known(kind.NodesAsked))
	}
	fmt.Fprintf(table, "all queries\t%s\t\t%s\t\n", r.Queries.cells(), known(r.Store.NodesAsked))
	fmt.Fprintf(table, "write acks\t%s\t\t\t\n", r.Writes.cells())
	if r.CatchUps.Count > 0 {
		fmt.Fprintf(table, "backlogs\t%s\t\t\t\n", r.CatchUps.cells())
	}
	fmt.Fprintf(table, "order changes\t%s\t\t\t\n\n", r.OrderChanges.cells())
	_ = table.Flush() // A strings.Builder takes everything.

	for _, line := range slices.Concat(r.loadLines(), r.generatorLines(), r.storeLines(), r.checkLines()) {
		fmt.Fprintf(&text, "%-15s %s\n", line[0], line[1])
	}
	for _, step := range r.Steps {
		fmt.Fprintln(&text, step)
	}
	for _, example := range r.WrongExamples {
		fmt.Fprintf(&text, "\nWRONG: %s\n", example)
	}
	return text.String()
}

func (l Latency) cells() string {
	return fmt.Sprintf("%s\t%s\t%v\t%v\t%v\t%v", humanize.Comma(l.Count), humanize.Comma(l.Failed), l.P50, l.P99, l.P999, l.Max)
}

func known(value float64) string {
	if value == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f", value)
}

func whole(value float64) string { return humanize.Comma(int64(math.Round(value))) }

func size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

func (r *Report) loadLines() [][2]string {
	return [][2]string{
		{"Worst 10 s", fmt.Sprintf("p99 %v ms, from second %d", r.Worst10s.P99, r.Worst10s.Second)},
		{"Worst 1 s", fmt.Sprintf("p99 %v ms, in second %d", r.Worst1s.P99, r.Worst1s.Second)},
		{"Rates", fmt.Sprintf("%s of %s queries/s, %s of %s readings/s, %s order changes/s", whole(r.QueriesPerSecond),
			whole(r.WantQueriesPerSecond), whole(r.ReadingsPerSecond), whole(r.WantReadingsPerSecond), whole(r.OrderChangesPerSecond))},
		{"Preload", fmt.Sprintf("%s readings in %.1f s, %s a second", humanize.Comma(r.PreloadReadings), r.PreloadSeconds,
			whole(ratio(float64(r.PreloadReadings), r.PreloadSeconds)))},
	}
}

func (r *Report) generatorLines() [][2]string {
	lines := [][2]string{{"Generator", r.Generator.describe()}}
	if r.Generator.Dropped > 0 {
		lines = append(lines, [2]string{"Dropped", fmt.Sprintf("%s of the failed queries got no connection in half the timeout, and never reached the store",
			humanize.Comma(r.Generator.Dropped))})
	}
	if len(r.ByClient) > 1 {
		for _, c := range r.ByClient {
			lines = append(lines, [2]string{fmt.Sprint("Client ", c.Number), fmt.Sprintf("%s: queries' p99 %v ms; %s", c.Host, c.Queries.P99, c.describe())})
		}
	}
	return lines
}

func (g Generator) describe() string {
	return fmt.Sprintf("%.2f cores; own delay p50 %v, p99 %v, max %v ms; wait for a connection p99 %v, max %v ms; %d queries resent, %d dropped",
		g.Cores, g.Delay.P50, g.Delay.P99, g.Delay.Max, g.Wait.P99, g.Wait.Max, g.Resent, g.Dropped)
}

func (r *Report) storeLines() [][2]string {
	var lines [][2]string
	s := r.Store
	if s.MemoryBytes > 0 {
		lines = append(lines, [2]string{"Store", fmt.Sprintf("%.2f cores, %s at most; busiest node %.2f times the mean",
			s.Cores, size(s.MemoryBytes), s.BusiestOverMean)})
	}
	if len(s.MessagesPerSecond) > 0 && r.QueriesPerSecond > 0 {
		lines = append(lines, [2]string{"Messages", describeMessages(s.MessagesPerSecond, r.QueriesPerSecond)})
	}
	if s.BytesPerReading > 0 {
		disk := fmt.Sprintf("%.2f bytes a reading on one replica; %s in all", s.BytesPerReading, size(s.DiskBytes))
		for _, name := range slices.Sorted(maps.Keys(s.DiskParts)) {
			if s.DiskParts[name] > s.DiskBytes/100 {
				disk += fmt.Sprintf(", %s %s", name, size(s.DiskParts[name]))
			}
		}
		lines = append(lines, [2]string{"Disk", disk})
	}
	byKind := map[string]int{}
	for _, event := range r.Events {
		byKind[event.Kind]++
	}
	events := english.Plural(len(r.Jumps), "hot spot", "")
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		events += fmt.Sprintf(", %d %s", byKind[kind], kind)
	}
	return append(lines, [2]string{"Events", events})
}

func (r *Report) checkLines() [][2]string {
	var lines [][2]string
	for _, class := range slices.Sorted(maps.Keys(r.Errors)) {
		lines = append(lines, [2]string{"Errors", fmt.Sprintf("%d of %s, such as: %s", r.Errors[class].Count, class, r.Errors[class].Example)})
	}
	var bounds, values, undecided int64
	for _, kind := range r.Kinds {
		bounds, values, undecided = bounds+kind.BoundsChecked, values+kind.ValuesChecked, undecided+kind.Undecided
	}
	return append(lines,
		[2]string{"Checked", fmt.Sprintf("%s answers by bounds, %s by value (%d more undecided); audited %s readings in %d lines",
			humanize.Comma(bounds), humanize.Comma(values), undecided, humanize.Comma(r.AuditedReadings), r.AuditedLines)},
		[2]string{"Wrong answers", humanize.Comma(r.WrongAnswers)})
}

// noticeableQueueing is the time in the generator from which a live display shows it.
const noticeableQueueing Millis = 10

// String gives the second as one line of a live display.
func (s Second) String() string {
	line := fmt.Sprintf("%4d s %8s queries/s %10s readings/s   p50 %5v  p99 %5v ms   write p99 %5v ms",
		s.Second, humanize.Comma(s.Queries), humanize.Comma(s.Readings), s.P50, s.P99, s.WriteP99)
	if s.MemoryBytes > 0 {
		line += fmt.Sprintf("   %.1f cores  %d ranges", s.Cores, s.Ranges)
	}
	if s.DelayP99+s.WaitP99 >= noticeableQueueing {
		line += fmt.Sprintf("   generator: delay p99 %v, wait p99 %v ms, %d dropped", s.DelayP99, s.WaitP99, s.Dropped)
	}
	return line
}

// String gives the event as one line of a live display.
func (e Event) String() string {
	if e.Range == "" {
		return fmt.Sprintf("%4.0f s   * %s: %s", e.Second, e.Kind, e.Reason)
	}
	return fmt.Sprintf("%4.0f s   * %s of range %s: %s", e.Second, e.Kind, e.Range, e.Reason)
}

// String gives the jump as one line of a live display.
func (j Jump) String() string {
	return fmt.Sprintf("%4.0f s   > the hot spot is now %s", j.Second, j.Where)
}

// replicationKind is the kind of message that carries logs to replicas and read replicas.
const replicationKind = "raft"

func describeMessages(perSecond map[string]float64, queriesPerSecond float64) string {
	var kinds []string
	others := 0.0
	for _, kind := range slices.Sorted(maps.Keys(perSecond)) {
		if kind != replicationKind {
			others += perSecond[kind]
			kinds = append(kinds, fmt.Sprintf("%s %.2f", kind, perSecond[kind]/queriesPerSecond))
		}
	}
	return fmt.Sprintf("%.2f a query between nodes (%s), and %.0f a second for replication",
		others/queriesPerSecond, strings.Join(kinds, ", "), perSecond[replicationKind])
}
