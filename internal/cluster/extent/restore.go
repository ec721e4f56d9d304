package extent

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// RestoreChecksum sets the four bytes before end, so that a payload in which events were erased has its former
// checksum. An order record names a batch by that, and one in a backup cannot be changed.
func RestoreChecksum(payload []byte, end int, former uint32) {
	// A CRC can be run backwards, to the value that its register must have before those bytes if they are zero.
	free := payload[end-crc32.Size : end]
	clear(free)
	register := ^former
	for _, b := range slices.Backward(payload[end-crc32.Size:]) {
		for range 8 {
			top := register >> 31
			register = (register^top*crc32.Castagnoli)<<1 | top
		}
		register ^= uint32(b)
	}
	binary.LittleEndian.PutUint32(free, register^^Checksum(payload[:end-crc32.Size]))
}
