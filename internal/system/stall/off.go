//go:build !stalls

package stall

// Here marks a place after a load of something shared, or between two stores.
func Here() {}
