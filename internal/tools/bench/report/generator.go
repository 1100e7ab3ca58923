package report

// Generator holds the benchmark's own figures. See Recording for what they mean.
type Generator struct {
	Cores     float64 `json:"cores"`
	Delay     Latency `json:"delay"`
	Wait      Latency `json:"connection_wait"`
	SendDelay Latency `json:"send_delay"`
	Resent    int64   `json:"resent"`
	Dropped   int64   `json:"dropped"`
}

// Queueing is how the queries of one second fared before they were sent.
type Queueing struct {
	DelayP99 Millis `json:"delay_p99_ms"`
	WaitP99  Millis `json:"connection_wait_p99_ms"`
	Dropped  int64  `json:"dropped"`
}

// Client holds the figures of one of a run's processes.
type Client struct {
	// Number counts from 1.
	Number      int    `json:"number"`
	Host        string `json:"host"`
	Nodes       int    `json:"nodes"`
	Connections int    `json:"connections"`

	Queries Latency `json:"queries"`
	Generator
	Timeline []ClientSecond `json:"timeline"`
}

// ClientSecond is one entry of a client's timeline.
type ClientSecond struct {
	Queries int64  `json:"queries"`
	P99     Millis `json:"p99_ms"`
	Queueing
}

// Sign sums up a client's own recording, so that its figures outlast a merge.
func (r *Recording) Sign(client Client, seconds int) {
	var queries Histogram
	for i := range r.Seconds[:seconds] {
		second := &r.Seconds[i]
		queries.merge(&second.Queries)
		client.Timeline = append(client.Timeline, ClientSecond{Queries: second.Answers, P99: second.Queries.percentile(99), Queueing: second.queueing()})
	}
	client.Queries, client.Generator = queries.summary(), r.generator(seconds)
	r.Clients = []Client{client}
}

func (r *Recording) generator(seconds int) Generator {
	g := Generator{Cores: ratio(r.GeneratorCPU.Seconds(), float64(seconds)), SendDelay: r.SendDelay.summary(), Resent: r.Resent}
	var delay, wait Histogram
	for i := range r.Seconds {
		delay.merge(&r.Seconds[i].Delay)
		wait.merge(&r.Seconds[i].Wait)
		g.Dropped += r.Seconds[i].Dropped
	}
	g.Delay, g.Wait = delay.summary(), wait.summary()
	return g
}

func (s *SecondRecording) queueing() Queueing {
	return Queueing{DelayP99: s.Delay.percentile(99), WaitP99: s.Wait.percentile(99), Dropped: s.Dropped}
}
