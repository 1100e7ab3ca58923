package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var repository = os.DirFS("../..")

// readFiles returns the texts of the files with a suffix under some paths.
func readFiles(t *testing.T, suffix string, roots ...string) map[string]string {
	texts := map[string]string{}
	for _, root := range roots {
		err := fs.WalkDir(repository, root, func(name string, _ fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(name, suffix) {
				var text []byte
				text, err = fs.ReadFile(repository, name)
				texts[name] = string(text)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return texts
}

func hasHeading(page, anchor string) bool {
	punctuation := regexp.MustCompile(`[^\pL\pN _-]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllStringSubmatch(page, -1) {
		if strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestTheManualsLinksLeadSomewhere(t *testing.T) {
	links := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	for name, page := range readFiles(t, ".md", "README.md", "CHANGELOG.md", "docs") {
		for _, link := range links.FindAllStringSubmatch(page, -1) {
			target, anchor := name, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s: %v", name, err)
			} else if anchor != "" && !hasHeading(readFiles(t, ".md", target)[target], anchor) {
				t.Errorf("%s: %s has no heading %s", name, target, anchor)
			}
		}
	}
}

func TestTheTestsThatTheManualNamesExist(t *testing.T) {
	exists, declarations := map[string]bool{}, regexp.MustCompile(`(?m)^func (Test\w+)`)
	for _, source := range readFiles(t, "_test.go", "cmd", "internal") {
		for _, test := range declarations.FindAllStringSubmatch(source, -1) {
			exists[test[1]] = true
		}
	}
	mentions := regexp.MustCompile("`(Test\\w+)`")
	for name, page := range readFiles(t, ".md", "README.md", "docs") {
		for _, test := range mentions.FindAllStringSubmatch(page, -1) {
			if !exists[test[1]] {
				t.Errorf("%s names %s", name, test[1])
			}
		}
	}
}
