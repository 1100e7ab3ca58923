package sql_test

import (
	"testing"

	"shoal/internal/sql/sqltest"
)

func TestWidthBucketOfVeryWideBoundsIsWithinTheCount(t *testing.T) {
	expect(t, sqltest.New(t).Session(t),
		"SELECT width_bucket(0.1::float8, 1e308, 1e-7, 2), width_bucket(5.5e307::float8, 0, 1e308, 10)", "2|6")
}

func TestPrettySizesKeepTheFractionOfBytes(t *testing.T) {
	expect(t, sqltest.New(t).Session(t),
		"SELECT pg_size_pretty(1.005), pg_size_pretty(-10239.90), pg_size_pretty(10240.0), pg_size_pretty(10751.9), pg_size_pretty(-10751.9)",
		"1.005 bytes|-10239.90 bytes|10 kB|10 kB|-10 kB")
}
