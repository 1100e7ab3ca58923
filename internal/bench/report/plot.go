package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
)

//go:embed plot.svg.tmpl
var plotTemplate string

// The plotted area, in pixels. The template draws around it.
const (
	plotLeft, plotWidth = 60, 820
	plotTop, plotHeight = 64, 270
	// The scale is logarithmic, from 0.1 ms over this many powers of ten.
	plotDecades = 5
)

// mark is a label at a position on one axis.
type mark struct {
	At    float64
	Label string
}

// Plot draws each second's latencies as SVG, with the hot spot's jumps and the
// store's events marked. Seconds in which a percentile failed touch the top.
func (r *Report) Plot(w io.Writer) error {
	x := func(second float64) float64 {
		return math.Round(plotLeft + plotWidth*second/float64(max(r.Seconds, 1)))
	}
	y := func(latency Millis) float64 {
		decades := min(max(math.Log10(float64(latency))+1, 0), plotDecades)
		return math.Round(plotTop + plotHeight*(1-decades/plotDecades))
	}
	curve := func(value func(Second) Millis) string {
		var points strings.Builder
		for _, second := range r.Timeline {
			fmt.Fprintf(&points, "%g,%g ", x(float64(second.Second)+0.5), y(value(second)))
		}
		return points.String()
	}
	var rows, columns, jumps, events []mark
	for decade := range plotDecades + 1 {
		latency := math.Pow10(decade - 1)
		rows = append(rows, mark{y(Millis(latency)), fmt.Sprint(latency)})
	}
	for second := 0; second <= r.Seconds; second += 10 * (r.Seconds/120 + 1) {
		columns = append(columns, mark{x(float64(second)), fmt.Sprint(second)})
	}
	for _, jump := range r.Jumps {
		jumps = append(jumps, mark{x(jump.Second), jump.Where})
	}
	for _, event := range r.Events {
		if event.Second >= 0 && event.Second <= float64(r.Seconds) {
			events = append(events, mark{x(event.Second), event.Kind + ": " + event.Reason})
		}
	}
	plot, err := template.New("plot").Parse(plotTemplate)
	if err != nil {
		return err
	}
	return plot.Execute(w, map[string]any{
		"Title": fmt.Sprintf("%s: %s queries/s and %s readings/s on %d nodes", r.Workload, whole(r.QueriesPerSecond), whole(r.ReadingsPerSecond), r.Nodes),
		"Rows":  rows, "Columns": columns, "Jumps": jumps, "Events": events,
		"P50":      curve(func(s Second) Millis { return s.P50 }),
		"P99":      curve(func(s Second) Millis { return s.P99 }),
		"WriteP99": curve(func(s Second) Millis { return s.WriteP99 }),
	})
}
