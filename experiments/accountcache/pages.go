//go:build experiment

package accountcache

import (
	"fmt"
	"unsafe"

	"driftwood.example/driftwood/internal/system/memory"
)

// pages is zeroed memory that the collector neither scans nor counts. T must hold no pointers.
type pages[T any] []T

func reserve[T any](n int) (pages[T], error) {
	size := n * int(unsafe.Sizeof(*new(T)))
	reserved, err := memory.Reserve(size)
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes for the account cache: %w", size, err)
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&reserved[0])), n), nil
}

func (p pages[T]) bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&p[0])), len(p)*int(unsafe.Sizeof(p[0])))
}

func (p pages[T]) free() error {
	if p == nil {
		return nil
	}
	return memory.Release(p.bytes())
}
