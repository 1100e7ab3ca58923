package nodetest

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// fewestAtOnce is how many tests that mostly wait keep about one core busy.
const fewestAtOnce = 6

// Main is the body of TestMain where the parallel tests mostly wait for their clusters.
// On a small machine it runs more of them at once than there are cores, unless -parallel is given.
func Main(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(fewestAtOnce, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	m.Run()
}
