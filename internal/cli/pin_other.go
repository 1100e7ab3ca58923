//go:build !linux

package cli

import "errors"

func pinToCores(_, _ int) error { return errors.New("pinning a node to cores works only on Linux") }
