package memory

import (
	"testing"
	"testing/fstest"

	"golang.org/x/sys/unix"
)

func TestTheDefaultLimitFollowsTheMachineAndItsCgroups(t *testing.T) {
	for name, test := range map[string]struct {
		files   map[string]string
		wantMiB int64
	}{
		"a machine": {map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "max\n"}, 100 + (8000-1000)/2},
		"a slice above the node's own group": {map[string]string{
			"proc/self/cgroup":                          "0::/shoal.slice/node\n",
			"sys/fs/cgroup/shoal.slice/node/memory.max": "max\n",
			"sys/fs/cgroup/shoal.slice/memory.max":      "2097152000\n",
			"sys/fs/cgroup/shoal.slice/memory.stat":     "anon_thp 1\nanon 1048576000\nfile 99999999\n",
			"sys/fs/cgroup/elsewhere.slice/memory.max":  "1\n",
		}, 100 + (1800-1000)/2},
		"a group that is throttled before it is full": {map[string]string{
			"proc/self/cgroup":               "0::/node\n",
			"sys/fs/cgroup/node/memory.max":  "4194304000\n",
			"sys/fs/cgroup/node/memory.high": "2097152000\n",
			"sys/fs/cgroup/node/memory.stat": "anon 1048576000\n",
		}, 100 + (1800-1000)/2},
		"a container under version 1": {map[string]string{
			"proc/self/cgroup":                           "5:cpu:/\n4:memory:/docker/abc\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "1048576000\n",
			"sys/fs/cgroup/memory/memory.stat":           "rss 1\ntotal_rss 104857600\n",
		}, 100 + (900-100)/2},
	} {
		root := fstest.MapFS{
			"proc/meminfo":     {Data: []byte("MemTotal:  10240000 kB\nMemAvailable:  8192000 kB\n")},
			"proc/self/status": {Data: []byte("Name:\tshoal\nRssAnon:\t  102400 kB\n")},
		}
		for file, text := range test.files {
			root[file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := limitUnder(root) / mib; got != test.wantMiB {
			t.Errorf("%s: got %d MiB, want %d", name, got, test.wantMiB)
		}
	}
}

func TestReservedAddressesComeOffALimitOnAddressSpace(t *testing.T) {
	root := fstest.MapFS{"proc/self/status": {Data: []byte("VmSize:\t 2000000 kB\nVmData:\t  200000 kB\n")}}
	for resource, want := range map[int]int64{unix.RLIMIT_DATA: 2250000, unix.RLIMIT_AS: 850847} {
		if got := limitWithin(root, resource, 3000000*kib, 0) / kib; got != want {
			t.Errorf("resource %d allows %d KiB, want %d", resource, got, want)
		}
	}
}

func TestTheStacksOfAllThreadsFitBesideTheBudgetWithinALimit(t *testing.T) {
	root := fstest.MapFS{"proc/self/status": {Data: []byte("Threads:\t100\n")}}
	stack := threadStackBytes()
	for _, resource := range []int{unix.RLIMIT_DATA, unix.RLIMIT_AS} {
		if got := limitWithin(root, resource, 200*stack, stack); got >= 100*stack {
			t.Errorf("resource %d allows %d bytes, with stacks of %d", resource, got, stack)
		}
	}
}
