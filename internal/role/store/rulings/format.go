package rulings

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
)

// A file or an object is the magic, the version, and for each ruling its length, its CRC-32C and its CBOR.
const (
	magic         = "DWRUL"
	formatVersion = 1
	recordHeader  = 8
)

var (
	header     = append([]byte(magic), formatVersion)
	errDamaged = errors.New("the rulings are damaged")
)

// record is a ruling, and in a file also the branch that it was taken under. An object has that in its name.
type record struct {
	model.Ruling
	Branch uint64 `cbor:",omitempty"`
}

func appendRulings(dst []byte, rulings []model.Ruling) []byte { return appendRecords(dst, 0, rulings) }

func appendRecords(dst []byte, branch uint64, rulings []model.Ruling) []byte {
	for i := range rulings {
		encoded := codec.Marshal(&record{rulings[i], branch})
		dst = binary.LittleEndian.AppendUint32(dst, uint32(len(encoded)))
		dst = append(binary.LittleEndian.AppendUint32(dst, extent.Checksum(encoded)), encoded...)
	}
	return dst
}

// decode returns the rulings before any damage, by branch, and where they end.
func decode(data []byte) (rulings map[uint64][]model.Ruling, end int, _ error) {
	rulings = map[uint64][]model.Ruling{}
	if len(data) < len(header) || !bytes.HasPrefix(data, []byte(magic)) {
		return rulings, 0, errDamaged
	} else if version := data[len(magic)]; version > formatVersion {
		return nil, 0, fmt.Errorf("the rulings have format %d, and this program reads up to %d: run a newer driftwood", version, formatVersion)
	}
	for end = len(header); end < len(data); {
		rest := data[end:]
		if len(rest) < recordHeader || int64(binary.LittleEndian.Uint32(rest)) > int64(len(rest)-recordHeader) {
			return rulings, end, errDamaged
		}
		var r record
		encoded := rest[recordHeader:][:binary.LittleEndian.Uint32(rest)]
		if extent.Checksum(encoded) != binary.LittleEndian.Uint32(rest[4:]) || codec.Unmarshal(encoded, &r) != nil {
			return rulings, end, errDamaged
		}
		rulings[r.Branch], end = append(rulings[r.Branch], r.Ruling), end+recordHeader+len(encoded)
	}
	return rulings, end, nil
}
