//go:build !amd64 || purego

package hashes

const supported = false

func compress(*[lanes]Sum, *[lanes][2048]byte, *[lanes]uint32, uint64) {
	panic("hashes: this processor has no lanes")
}
