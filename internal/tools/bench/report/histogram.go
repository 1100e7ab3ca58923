package report

import (
	"encoding/json"
	"math"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Failed is the latency of a request that ended in an error or a timeout.
const Failed = 10 * time.Minute

// Histogram holds latencies to within 1%. The zero value is empty.
type Histogram struct{ micros *hdrhistogram.Histogram }

func (h *Histogram) counts() *hdrhistogram.Histogram {
	if h.micros == nil {
		h.micros = hdrhistogram.New(1, Failed.Microseconds(), 2)
	}
	return h.micros
}

// Add records a latency.
func (h *Histogram) Add(latency time.Duration) {
	// The only error is a value out of range.
	_ = h.counts().RecordValue(min(max(latency, 0), Failed).Microseconds())
}

func (h *Histogram) merge(other *Histogram) {
	if other.micros != nil {
		h.counts().Merge(other.micros)
	}
}

// MarshalText implements encoding.TextMarshaler.
func (h *Histogram) MarshalText() ([]byte, error) {
	return h.counts().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.micros, err = hdrhistogram.Decode(text)
	return err
}

func (h *Histogram) percentile(percent float64) Millis {
	if h.micros == nil {
		return 0
	}
	micros := h.micros.ValueAtPercentile(percent)
	if micros >= Failed.Microseconds() {
		return Millis(math.Inf(1))
	}
	return Millis(micros) / 1000
}

// Latency summarises a histogram. Failed requests count as infinitely slow.
type Latency struct {
	Count  int64  `json:"count"`
	Failed int64  `json:"failed"`
	P50    Millis `json:"p50_ms"`
	P99    Millis `json:"p99_ms"`
	P999   Millis `json:"p999_ms"`
	Max    Millis `json:"max_ms"`
}

func (h *Histogram) summary() Latency {
	counts := h.counts()
	summary := Latency{Count: counts.TotalCount(), P50: h.percentile(50), P99: h.percentile(99), P999: h.percentile(99.9), Max: h.percentile(100)}
	if summary.Max.infinite() {
		bars := counts.Distribution()
		summary.Failed = bars[len(bars)-1].Count
	}
	return summary
}

// Millis is a latency in milliseconds. In JSON, an infinite one is "Infinity".
type Millis float64

func (m Millis) infinite() bool { return math.IsInf(float64(m), 1) }

// String gives about three significant digits, or a dash if nothing was measured.
func (m Millis) String() string {
	switch {
	case m.infinite():
		return "failed"
	case m == 0:
		return "-"
	case m >= 100:
		return strconv.FormatFloat(float64(m), 'f', 0, 64)
	case m >= 10:
		return strconv.FormatFloat(float64(m), 'f', 1, 64)
	}
	return strconv.FormatFloat(float64(m), 'f', 2, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m.infinite() {
		return json.Marshal("Infinity")
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(text []byte) error {
	if string(text) == `"Infinity"` {
		*m = Millis(math.Inf(1))
		return nil
	}
	return json.Unmarshal(text, (*float64)(m))
}
