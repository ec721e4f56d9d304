//go:build !amd64 || purego

package hashes

const supported = false

func compress(*[8][lanes]uint32, *[lanes][2048]byte, *[lanes]uint32, uint64) {
	panic("hashes: this processor has no lanes")
}
