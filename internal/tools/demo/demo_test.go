package demo_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"shoal/internal/tools/cli/clitest"
	"shoal/internal/tools/demo"
)

func TestMain(m *testing.M) { clitest.Main(m) }

func TestDemoShowsTrafficAndHowToConnect(t *testing.T) {
	var output strings.Builder
	if err := demo.Run(t.Context(), demo.Config{Program: clitest.Program(t), Cores: 1, Duration: 3 * time.Second, Output: &output}); err != nil {
		t.Errorf("%v\n%s", err, &output)
	}
	for _, want := range []string{`Console +http://127\.0\.0\.1:\d+`, `psql 'postgres://`, `the hot spot is now`, `queries/s`, `Wrong answers +0`} {
		if !regexp.MustCompile(want).MatchString(output.String()) {
			t.Errorf("no %s in\n%s", want, &output)
		}
	}
}
