package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Many of the manual's commands need several machines, so they cannot all be run.
func TestTheManualsCommandsHaveTheirFlags(t *testing.T) {
	pages, err := filepath.Glob("../../../docs/*/*.md")
	if err != nil {
		t.Fatal(err)
	}
	commands, flags := regexp.MustCompile("(?m)(?:^|`)shoal ([a-z][^`#|&\n]*)"), regexp.MustCompile(` --([a-z-]+)`)
	root, seen := newRootCommand(), 0
	for _, page := range append(pages, "../../../README.md") {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, line := range commands.FindAllStringSubmatch(strings.ReplaceAll(string(text), "\\\n", ""), -1) {
			if !flags.MatchString(line[1]) {
				continue
			}
			command, _, err := root.Find(strings.Fields(line[1]))
			if err != nil {
				t.Errorf("%s: %v", page, err)
				continue
			}
			command.InitDefaultHelpFlag()
			for _, flag := range flags.FindAllStringSubmatch(line[1], -1) {
				if seen++; command.Flag(flag[1]) == nil {
					t.Errorf("%s: %s has no --%s", page, command.CommandPath(), flag[1])
				}
			}
		}
	}
	if seen == 0 {
		t.Error("no flag was found")
	}
}
