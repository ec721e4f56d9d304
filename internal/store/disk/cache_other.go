//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Only Linux is given hints about the page cache.

func evict(vfs.File, uint32, uint32) {}
func readOnce(vfs.File)              {}
