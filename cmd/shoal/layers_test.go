package main

import (
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// readLayers returns each layer's row in the architecture page's table, top first.
func readLayers(t *testing.T) map[string]int {
	page, err := os.ReadFile("../../docs/internals/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(page), "| Layer |")
	table, _, _ = strings.Cut(table, "\n\n")
	layers := map[string]int{}
	for row, line := range strings.Split(table, "\n")[2:] {
		if cells := strings.Split(line, "|"); len(cells) > 2 {
			layers[strings.Trim(cells[1], " `")] = row
		}
	}
	return layers
}

func TestPackagesImportOnlyDownwards(t *testing.T) {
	const root = "../../internal"
	layers := readLayers(t)
	topFolder := func(path string) string { return strings.Split(path, "/")[0] }
	err := fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		found, err := build.ImportDir(filepath.Join(root, path), 0)
		if err != nil || len(found.Imports) == 0 {
			return nil // It holds only tests, or no Go at all.
		}
		layer, listed := layers[topFolder(path)]
		if !listed {
			t.Errorf("docs/internals/architecture.md does not list %s", path)
		}
		for _, imported := range found.Imports {
			if name, ours := strings.CutPrefix(imported, "shoal/internal/"); ours && layers[topFolder(name)] < layer {
				t.Errorf("%s imports %s, which is above it", path, name)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// A harness that shared code with the store could share its mistakes too.
func TestTheHarnessImportsNothingOfTheStore(t *testing.T) {
	const root, harness = "../../internal", "tools/torture"
	clients := []string{"tools/bench/client", "tools/client/trust"}
	// What they import is held to the same rule.
	for _, top := range append(clients, harness) {
		err := fs.WalkDir(os.DirFS(root), top, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() {
				return err
			}
			found, err := build.ImportDir(filepath.Join(root, path), 0)
			for _, imported := range found.Imports {
				name, ours := strings.CutPrefix(imported, "shoal/internal/")
				if ours && !slices.Contains(clients, name) && !strings.HasPrefix(name+"/", harness+"/") {
					t.Errorf("%s imports %s, which the harness may not use", path, name)
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
