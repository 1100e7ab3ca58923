package s3test

import (
	"flag"
	"os"
	"os/exec"
	"testing"
	"time"
)

var (
	script = flag.String("script", "", "a command to run beside a server, with its AWS_* variables")
	delay  = flag.Duration("delay", 40*time.Millisecond, "what each of that command's requests waits")
)

// TestServe is for the measuring scripts.
func TestServe(t *testing.T) {
	if *script == "" {
		t.Skip("it needs -script")
	}
	server, command := Start(t), exec.Command("bash", "-c", *script)
	server.Delay.Store(int64(*delay))
	command.Stdout, command.Stderr, command.Env = os.Stdout, os.Stderr, os.Environ()
	for name, value := range server.Variables {
		command.Env = append(command.Env, name+"="+value)
	}
	if err := command.Run(); err != nil {
		t.Fatal(err)
	}
}
