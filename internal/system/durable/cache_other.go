//go:build !linux

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

func dropCache(vfs.File) {}
