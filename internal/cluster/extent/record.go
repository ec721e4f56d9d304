// Package extent is how the other roles use stores: the record format, the
// stores' calls, a writer that keeps copies, and a reader that finds a good one.
// It looks inside a payload only to leave out what a reader does not want.
package extent

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// HeaderSize is the length of a record's header: three little-endian uint32s.
	// They are the payload's length, the payload's CRC-32C, and a CRC-32C of those
	// two with the extent's id and the record's offset, so that a record in the
	// wrong place is damage too.
	HeaderSize = model.RecordHeader
	// MaxPayload is the size of the largest payload.
	MaxPayload = 32 << 20
	// ReadSize is the most that one read returns, unless one record is larger.
	ReadSize = 4 << 20
)

// ErrCorrupt reports a record that fails a checksum.
var ErrCorrupt = errors.New("record fails its checksum")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the Location.Checksum of a payload.
func Checksum(payload []byte) uint32 { return crc32.Checksum(payload, castagnoli) }

// Header returns the bytes that stand before the payload at a location.
func Header(at model.Location) [HeaderSize]byte {
	var sealed [HeaderSize + 8]byte
	binary.LittleEndian.PutUint32(sealed[0:], at.Length-HeaderSize)
	binary.LittleEndian.PutUint32(sealed[4:], at.Checksum)
	binary.LittleEndian.PutUint32(sealed[8:], at.Offset)
	binary.LittleEndian.PutUint64(sealed[12:], uint64(at.Extent))
	binary.LittleEndian.PutUint32(sealed[8:], Checksum(sealed[:]))
	return [HeaderSize]byte(sealed[:])
}

// ParseHeader checks the header that was found at an offset, and says what it describes.
func ParseHeader(id model.ExtentID, offset uint32, header [HeaderSize]byte) (model.Location, error) {
	size := binary.LittleEndian.Uint32(header[:])
	at := model.Location{Extent: id, Offset: offset, Length: HeaderSize + size, Checksum: binary.LittleEndian.Uint32(header[4:])}
	if size == 0 || size > MaxPayload || Header(at) != header {
		return model.Location{}, ErrCorrupt
	}
	return at, nil
}

// SoundPrefix returns the whole, sound records at the start of data, which was
// found at an offset. The error is ErrCorrupt if damage ended them, and nil if
// the end of data did.
func SoundPrefix(id model.ExtentID, offset uint32, data []byte) ([]byte, error) {
	end := 0
	for len(data)-end >= HeaderSize {
		rest := data[end:]
		at, err := ParseHeader(id, offset+uint32(end), [HeaderSize]byte(rest))
		if err != nil {
			return data[:end], err
		}
		if int(at.Length) > len(rest) {
			break
		}
		if Checksum(rest[HeaderSize:at.Length]) != at.Checksum {
			return data[:end], ErrCorrupt
		}
		end += int(at.Length)
	}
	return data[:end], nil
}
