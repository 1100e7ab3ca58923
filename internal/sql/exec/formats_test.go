package exec_test

import (
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/wire/wiretest"
)

func TestFormatsAreAsPinned(t *testing.T) {
	c := sqltest.New(t)
	c.Session(t).Must(`INSERT INTO equipment (plant, line, device, model) VALUES ('p', 'l', 'a', 'press'), ('p', 'l', 'bb', NULL)`)
	var described []string
	for name, text := range map[string]string{
		"rows":   "SELECT device, model, length(device), length(model) / 2.0, sqrt(length(device)) FROM equipment WHERE plant = 'p' AND device <> 'c'",
		"groups": "SELECT line, count(model), max(model), avg(length(device)), stddev(length(device)::float8) FROM equipment GROUP BY line",
	} {
		query, env := prepare(t, c, text)
		recorded := &recorder{Reader: c}
		env.Reader, env.Functions.Now, env.Snapshot.Now = recorded, 1e15, 1e15
		if err := query.Run(t.Context(), env, ignore); err != nil {
			t.Fatal(err)
		}
		read := recorded.reads[0]
		described = append(described, wiretest.Bytes(name+" fragment", read.Fragment), wiretest.Bytes(name+" arguments", read.Args))
		if _, err := c.Read(t.Context(), read, func(result []byte) error {
			described = append(described, wiretest.Bytes(name+" result", result))
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	wiretest.Pin(t, described...)
}
