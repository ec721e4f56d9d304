//go:build !amd64 || purego

package hashes

const hasLanes, hasPairs = false, false

func compressPair(*[2]Sum, *[2][2048]byte, uint64) { panic("hashes: this processor has no pairs") }

func compress(*[lanes]Sum, *[8][lanes]uint32, *[lanes]*byte, *[lanes]uint32, *[lanes]uint32, uint64) {
	panic("hashes: this processor has no lanes")
}
