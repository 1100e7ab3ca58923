package workload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestBuiltInWorkloadsLoad(t *testing.T) {
	for _, name := range Names() {
		if _, err := Load(name); err != nil {
			t.Error(err)
		}
	}
}

func TestExtendsReplacesKeysAndWholeLists(t *testing.T) {
	w, err := Load("uniform", "hot_spot.jump_every = '5s'")
	if err != nil {
		t.Fatal(err)
	}
	if len(w.Queries) != 1 || w.Queries[0].Limit != 0 || len(w.Sensors) != 5 {
		t.Errorf("got %d sensors and queries %+v", len(w.Sensors), w.Queries)
	}
	if want := (HotSpot{Devices: 1000, Ramp: 10 * time.Second, JumpEvery: 5 * time.Second, Zipf: 1, WriteFactor: 1}); w.HotSpot != want {
		t.Errorf("hot spot = %+v; want %+v", w.HotSpot, want)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	const query = "extends = 'veltra'\n[[query]]\nname = 'q'\nshare = 1\nwindow = '1m'\nscope = 'line'\n"
	for text, want := range map[string]string{
		"extends = 'nothing'":                                               "extends must be one of",
		"extends = 'veltra'\n[fleet]\nplant = 3":                            "unknown key fleet.plant",
		"extends = 'veltra'\n[fleet]\nline_prefix = \"a'b\"":                "a prefix may hold only",
		"extends = 'veltra'\n[hot_spot]\nshare = 80":                        "a share must be from 0 to 1",
		query + "columns = ['count']\nsql = '{window ts} {lien}'":           "unknown placeholder {lien}",
		query + "columns = ['count']\nsql = 'SELECT 1'":                     "either {window COLUMN} or",
		query + "past_share = 1\nmax_age = '1m'\nsql = '{window ts}'":       "past_share needs {from} and {to}",
		query + "columns = ['median']\nsql = '{window ts}'":                 `unknown column "median"`,
		query + "columns = ['last_value']\nsql = '{window ts}'":             "last_value needs",
		query + "columns = ['avg']\norder_by = ['max']\nsql = '{to}{from}'": "not among the columns",
	} {
		path := filepath.Join(t.TempDir(), "mine.toml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v; want %q", text, err, want)
		}
	}
}
