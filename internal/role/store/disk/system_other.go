//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Only Linux is given hints about the page cache, and gathered writes.

func evict(vfs.File, uint32, uint32) {}
func readOnce(vfs.File)              {}

func writeTogether(vfs.File, [][]byte, uint32) (int, error) { return 0, nil }
