package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
)

// Bench is a `shoal bench --faults`, which checks its own answers and audits its writes.
type Bench struct {
	log     string
	process *Process
	output  bytes.Buffer
}

// BenchReport is the part of a benchmark's report that says what it checked.
type BenchReport struct {
	Queries         struct{ Count, Failed int64 }
	Events          []struct{ Kind string }
	WrongAnswers    int64    `json:"wrong_answers"`
	WrongExamples   []string `json:"wrong_examples"`
	AuditedReadings int64    `json:"audited_readings"`
}

// StartBench returns once the benchmark has loaded its fleet, and begins its traffic. It is killed when ctx ends.
func (c *Cluster) StartBench(ctx context.Context, flags ...string) (b *Bench, err error) {
	args := slices.Concat([]string{"bench", "--faults", "--json", "--token", c.Token, "--ca", c.CA}, flags)
	for _, n := range c.Nodes {
		args = append(args, "--url", n.SQLURL, "--http-url", n.HTTPURL)
	}
	b = &Bench{log: c.LogOf("bench")}
	command := exec.CommandContext(ctx, c.Program, args...)
	command.Stdout = &b.output
	if b.process, err = c.Spawn("bench", command); err != nil {
		return nil, err
	}
	return b, c.awaitLine(ctx, "bench", b.process, "warming up")
}

// Wait waits for the benchmark's end. It fails if that found anything wrong, or gave no report.
func (b *Bench) Wait() (report BenchReport, err error) {
	<-b.process.Ended
	if err = errors.Join(b.process.Err, json.Unmarshal(b.output.Bytes(), &report)); err != nil {
		err = fmt.Errorf("shoal bench: %w: %s", err, tail(b.log))
	}
	return report, err
}
