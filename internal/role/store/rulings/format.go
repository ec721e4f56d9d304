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

func appendRulings(dst []byte, rulings []model.Ruling) []byte {
	for i := range rulings {
		record := codec.Marshal(&rulings[i])
		dst = binary.LittleEndian.AppendUint32(dst, uint32(len(record)))
		dst = append(binary.LittleEndian.AppendUint32(dst, extent.Checksum(record)), record...)
	}
	return dst
}

// decode returns the rulings before any damage, and where they end.
func decode(data []byte) (rulings []model.Ruling, end int, _ error) {
	if len(data) < len(header) || !bytes.HasPrefix(data, []byte(magic)) {
		return nil, 0, errDamaged
	} else if version := data[len(magic)]; version > formatVersion {
		return nil, 0, fmt.Errorf("the rulings have format %d, and this program reads up to %d: run a newer driftwood", version, formatVersion)
	}
	for end = len(header); end < len(data); {
		rest := data[end:]
		if len(rest) < recordHeader || int64(binary.LittleEndian.Uint32(rest)) > int64(len(rest)-recordHeader) {
			return rulings, end, errDamaged
		}
		var r model.Ruling
		record := rest[recordHeader:][:binary.LittleEndian.Uint32(rest)]
		if extent.Checksum(record) != binary.LittleEndian.Uint32(rest[4:]) || codec.Unmarshal(record, &r) != nil {
			return rulings, end, errDamaged
		}
		rulings, end = append(rulings, r), end+recordHeader+len(record)
	}
	return rulings, end, nil
}
