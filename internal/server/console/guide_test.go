package console_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"shoal/internal/tests/tier"
	"shoal/internal/tools/cli/clitest"
	"shoal/internal/tools/local"
)

func TestMain(m *testing.M) { clitest.Main(m) }

// TestTheGuideLeadsToAChart runs the commands of docs/use/guide.md as they are written, but on free ports.
func TestTheGuideLeadsToAChart(t *testing.T) {
	tier.Long(t)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	if _, err := exec.LookPath("mosquitto_pub"); err != nil && os.Getenv("CI") == "" {
		t.Skip("Mosquitto is missing; .ci/install-clients installs it")
	}
	browser, dir := openBrowser(t), t.TempDir()
	guide, err := os.ReadFile("../../../docs/use/guide.md")
	check(err)
	script := "set -e\ntrap 'kill $(jobs -p); wait' EXIT\ntrap exit TERM\n"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(guide, -1) {
		script += string(block[1])
	}
	port, release, err := local.ClaimPorts(1)
	check(err)
	defer release()
	script = strings.ReplaceAll(script, "1883", fmt.Sprint(port))
	check(os.Symlink(clitest.Program(t), filepath.Join(dir, "shoal")))

	// The shell stays until its input ends.
	shell := exec.Command("timeout", "--foreground", "100", "bash", "-c", script+"read -r || true")
	shell.Dir, shell.Stderr = dir, t.Output()
	shell.Env = append(os.Environ(), "SHOAL_BASE_PORT=0", "PATH="+dir+":"+os.Getenv("PATH")+":/usr/sbin")
	input, err := shell.StdinPipe()
	check(err)
	output, err := shell.StdoutPipe()
	check(err)
	check(shell.Start())
	defer func() {
		_ = input.Close()
		_ = shell.Wait() // The chart is what counts.
	}()
	var token, address string
	for lines := bufio.NewScanner(output); !strings.HasPrefix(address, "http"); address = lines.Text() {
		if token = strings.TrimPrefix(address, "Token: "); !lines.Scan() {
			t.Fatal("the commands have failed")
		}
		t.Log(lines.Text())
	}
	check(chromedp.Do(browser, chromedp.Navigate(address), chromedp.WaitVisible("#login"), chromedp.SendKeys("#password", " "+token), chromedp.Click("#login button"),
		shows("sensors", "64.5"), holds(`$("#plots .plot")?.dataset.points === "4"`)))
}
