package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"
)

// cluster is what `shoal local` says of one.
type cluster struct {
	dir   string
	Token string `json:"token"`
	Nodes []struct {
		PID  int    `json:"pid"`
		SQL  string `json:"sql_url"`
		HTTP string `json:"http_url"`
	} `json:"nodes"`
}

func openCluster(dir string) (*cluster, error) {
	text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
	if err != nil {
		return nil, err
	}
	c := &cluster{dir: dir}
	return c, json.Unmarshal(text, c)
}

func (c *cluster) connect(ctx context.Context, n int) (*pgconn.PgConn, error) {
	return pgconn.Connect(ctx, c.Nodes[n%len(c.Nodes)].SQL)
}

// usage is the nodes' CPU in ms, and the MB that they have asked to read and that came from the disk.
type usage struct{ cpu, asked, disk float64 }

// usedSince takes an earlier result, or the zero usage.
func (c *cluster) usedSince(earlier usage) usage {
	u := usage{-earlier.cpu, -earlier.asked, -earlier.disk}
	for _, n := range c.Nodes {
		// That is the kernel's number for the CPU clock of a process. A node that is down counts for nothing.
		var spent unix.Timespec
		_ = unix.ClockGettime(int32(^n.PID<<3|2), &spent)
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", n.PID))
		if fields := strings.Fields(string(text)); len(fields) > 9 {
			asked, _ := strconv.ParseFloat(fields[1], 64)
			disk, _ := strconv.ParseFloat(fields[9], 64)
			u = usage{u.cpu + float64(spent.Nano())/1e6, u.asked + asked/1e6, u.disk + disk/1e6}
		}
	}
	return u
}

// evictSegments takes them out of the page cache, but for those that are deleted meanwhile.
func (c *cluster) evictSegments() {
	files, _ := filepath.Glob(filepath.Join(c.dir, "node*/segments/*"))
	for _, name := range files {
		if f, err := os.Open(name); err == nil {
			_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
			_ = f.Close()
		}
	}
}
