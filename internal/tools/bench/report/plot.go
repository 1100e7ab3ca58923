package report

import (
	_ "embed"
	"fmt"
	"html"
	"io"
	"math"
	"strings"
)

// plotFrame opens the drawing. It is no template, because one use of that package makes
// the linker keep every method of the program, which each node then holds in memory.
//
//go:embed plot_frame.txt
var plotFrame string

// The plotted area, in pixels. The frame draws around it.
const (
	plotLeft, plotWidth = 60, 820
	plotTop, plotHeight = 64, 270
	// The scale is logarithmic, from 0.1 ms over this many powers of ten.
	plotDecades = 5
)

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
	svg := []byte(plotFrame)
	draw := func(element string, args ...any) { svg = fmt.Appendf(svg, element+"\n", args...) }
	draw(`<text x="60" y="24" font-size="15" font-weight="bold">%s: %s queries/s and %s readings/s on %d nodes</text>`,
		html.EscapeString(r.Workload), whole(r.QueriesPerSecond), whole(r.ReadingsPerSecond), r.Nodes)
	for decade := range plotDecades + 1 {
		latency := math.Pow10(decade - 1)
		draw(`<path d="M60 %[1]gH880" stroke="#e3e3e3"/><text x="52" y="%[1]g" dy="4" text-anchor="end">%g</text>`, y(Millis(latency)), latency)
	}
	for second := 0; second <= r.Seconds; second += 10 * (r.Seconds/120 + 1) {
		draw(`<text x="%g" y="352" text-anchor="middle">%d</text>`, x(float64(second)), second)
	}
	for _, jump := range r.Jumps {
		draw(`<path d="M%g 64V334" stroke="#c0392b" stroke-dasharray="4 4"><title>%s</title></path>`, x(jump.Second), html.EscapeString(jump.Where))
	}
	for _, event := range r.Events {
		if event.Second >= 0 && event.Second <= float64(r.Seconds) {
			draw(`<path d="M%g 324V334" stroke="#2e8b57"><title>%s</title></path>`, x(event.Second), html.EscapeString(event.Kind+": "+event.Reason))
		}
	}
	curve := func(colour string, value func(Second) Millis) {
		var points strings.Builder
		for _, second := range r.Timeline {
			fmt.Fprintf(&points, "%g,%g ", x(float64(second.Second)+0.5), y(value(second)))
		}
		draw(`<polyline fill="none" stroke-width="1.5" stroke-linejoin="round" stroke="%s" points="%s"/>`, colour, points.String())
	}
	curve("#777", func(s Second) Millis { return s.WriteP99 })
	curve("#5fa8d3", func(s Second) Millis { return s.P50 })
	curve("#0b62a4", func(s Second) Millis { return s.P99 })
	draw("</svg>")
	_, err := w.Write(svg)
	return err
}
