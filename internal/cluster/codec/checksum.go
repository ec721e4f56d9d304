package codec

import (
	"encoding/binary"
	"hash/crc32"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// AppendChecksum appends the CRC-32C of dst[start:].
func AppendChecksum(dst []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(dst, Checksum(dst[start:]))
}

// CutChecksum returns what AppendChecksum covered, if it is unchanged.
func CutChecksum(data []byte) (covered []byte, sound bool) {
	end := len(data) - crc32.Size
	if end < 0 || Checksum(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, false
	}
	return data[:end], true
}
