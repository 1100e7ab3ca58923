package memory

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// MinLimit is the least memory in which a node works.
	MinLimit = 256 << 20
	// sparePercent of a machine or cgroup is left to the kernel and the page cache.
	sparePercent = 10

	kib = 1 << 10
)

// Finding the default limit reads a dozen files. One that the process is far from is kept for longer.
const nearLimitLife, farLimitLife = time.Second, 10 * time.Second

// DefaultLimit returns a function that any goroutine may call. It gives what the process holds, and
// half of what its machine and its cgroups can still spare. So a node that is alone can grow to nearly
// all of them, and nodes that share them need not know of each other.
func DefaultLimit() func() int64 {
	var mu sync.Mutex
	var limit int64
	var found time.Time
	return func() int64 {
		mu.Lock()
		defer mu.Unlock()
		if age := time.Since(found); age >= farLimitLife || age >= nearLimitLife && takeSample().mapped > limit/4 {
			limit, found = findLimit(), time.Now()
		}
		return limit
	}
}

func findLimit() int64 {
	root := os.DirFS("/")
	limit := limitUnder(root)
	for _, resource := range []int{unix.RLIMIT_DATA, unix.RLIMIT_AS} {
		var set unix.Rlimit
		if unix.Getrlimit(resource, &set) == nil && set.Cur < math.MaxInt64 {
			limit = min(limit, limitWithin(root, resource, int64(set.Cur), threadStackBytes()))
		}
	}
	return max(limit, MinLimit)
}

func limitUnder(root fs.FS) int64 {
	machine := read(root, "proc/meminfo")
	spare := kib * (field(machine, "MemAvailable:") - field(machine, "MemTotal:")/100*sparePercent)
	for line := range strings.Lines(read(root, "proc/self/cgroup")) {
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		switch controller, group, _ := strings.Cut(line, ":"); controller {
		case "":
			// Past memory.high, Linux throttles the whole process.
			spare = min(spare, spareIn(root, "sys/fs/cgroup", group, "memory.max", "anon"), spareIn(root, "sys/fs/cgroup", group, "memory.high", "anon"))
		case "memory":
			spare = min(spare, spareIn(root, "sys/fs/cgroup/memory", group, "memory.limit_in_bytes", "total_rss"))
		}
	}
	return kib*field(read(root, "proc/self/status"), "RssAnon:") + spare/2
}

// spareIn returns the least that a cgroup or any above it can spare. Their page cache counts as free.
func spareIn(root fs.FS, mount, group, limitFile, usedField string) int64 {
	spare := int64(math.MaxInt64)
	for dir := path.Join(mount, group); strings.HasPrefix(dir, mount); dir = path.Dir(dir) {
		// A group without a limit says "max", and one outside the container is missing.
		limit, err := strconv.ParseInt(strings.TrimSpace(read(root, path.Join(dir, limitFile))), 10, 64)
		if err == nil {
			spare = min(spare, limit/100*(100-sparePercent)-field(read(root, path.Join(dir, "memory.stat")), usedField))
		}
	}
	return spare
}

// read returns nothing for a file that cannot be read.
func read(root fs.FS, name string) string {
	text, _ := fs.ReadFile(root, name)
	return string(text)
}

// field returns the number that follows a name at the start of a line, or 0.
func field(text, name string) int64 {
	for line := range strings.Lines(text) {
		if !strings.HasPrefix(line, name) {
			continue
		}
		if words := strings.Fields(line); len(words) > 1 && words[0] == name {
			number, _ := strconv.ParseInt(words[1], 10, 64)
			return number
		}
	}
	return 0
}
