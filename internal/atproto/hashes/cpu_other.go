//go:build !amd64 || purego

package hashes

const supported = false

func compress(*[lanes]Sum, *[lanes]*byte, *[lanes]uint32, uint64) {
	panic("hashes: this processor has no lanes")
}
