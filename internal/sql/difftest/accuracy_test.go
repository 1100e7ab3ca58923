package difftest

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"shoal/internal/sql/sqltest"
	"shoal/internal/values/keys"
)

// exactVariance returns the population variance of values, rounded once.
func exactVariance(values []float64) float64 {
	number := func(f float64) *big.Float { return big.NewFloat(f).SetPrec(512) }
	sum, squares, count := number(0), number(0), number(float64(len(values)))
	for _, value := range values {
		sum.Add(sum, number(value))
		squares.Add(squares, number(0).Mul(number(value), number(value)))
	}
	squares.Sub(squares, sum.Quo(sum.Mul(sum, sum), count))
	variance, _ := squares.Quo(squares, count).Float64()
	return variance
}

// TestVarianceIsAsAccurateAsPostgres uses large, nearly equal values, whose digits are easily lost.
func TestVarianceIsAsAccurateAsPostgres(t *testing.T) {
	const devices, samples = 8, 700
	for _, c := range []struct {
		name  string
		value func(random *rand.Rand, device, sample float64) float64
		// postgres is that server's recorded answer.
		postgres float64
	}{
		{"integers", func(r *rand.Rand, device, _ float64) float64 { return 1e12 + device + float64(r.IntN(5)) }, 7.193189285714293},
		{"large integers", func(r *rand.Rand, device, _ float64) float64 { return 1e15 + device + float64(r.IntN(5)) }, 35.60540548693726},
		{"decimals", func(r *rand.Rand, device, _ float64) float64 {
			return (1e15 + 300*device + float64(r.IntN(1000))) / 1000
		}, 0.5513110197857223},
		{"counters", func(r *rand.Rand, _, sample float64) float64 { return (1e12 + 10*sample + float64(r.IntN(10))) / 1000 }, 4.08320139244018},
		{"noise", func(r *rand.Rand, _, _ float64) float64 { return 1e12 + r.NormFloat64() }, 1.0013606834503477},
		{"noise and offsets", func(r *rand.Rand, device, _ float64) float64 { return 1e9 + device/8 + r.NormFloat64() }, 1.0744705590801271},
	} {
		var values []float64
		var rows []string
		random := rand.New(rand.NewPCG(1, 2))
		for i := range devices * samples {
			values = append(values, c.value(random, float64(i/samples), float64(i%samples)))
			rows = append(rows, fmt.Sprintf("('p', 'l', 'd%d', 's', to_timestamp(%d), '%v'::float8)", i/samples, 5*(i%samples), values[i]))
		}
		if *live {
			query := "SELECT var_pop(column6) FROM (VALUES " + strings.Join(rows, ", ") + ") v"
			results, err := connect(t, startPostgres(t)).Exec(t.Context(), query).ReadAll()
			must(t, err)
			c.postgres, err = strconv.ParseFloat(string(results[0].Rows[0][0]), 64)
			must(t, err)
		}
		cluster, exact := sqltest.New(t), exactVariance(values)
		cluster.Cut(keys.Device("p", "l", "d3"))
		s := cluster.Session(t)
		s.Must("INSERT INTO readings VALUES " + strings.Join(rows, ", "))
		for source, query := range map[string]string{
			"summaries": "SELECT var_pop(value) FROM readings",
			"readings":  "SELECT var_pop(abs(value)) FROM readings",
			"buckets":   "SELECT var_pop(value) FROM readings WHERE extract(minute FROM ts) >= 0",
		} {
			got, allowed := math.Abs(s.Must(query).Rows[0][0].Float()/exact-1), math.Abs(c.postgres/exact-1)
			t.Logf("%s from %s: off by %.1e; PostgreSQL's %v is off by %.1e", c.name, source, got, c.postgres, allowed)
			if lastDigits := 1e-14; got > max(allowed, lastDigits) {
				t.Errorf("the variance of %s from %s is less accurate than PostgreSQL's", c.name, source)
			}
		}
	}
}
