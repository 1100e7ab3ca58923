//go:build !linux

package durable

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const errCorrupt = syscall.EIO

func dropCache(vfs.File) {}
