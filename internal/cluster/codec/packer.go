package codec

import (
	"encoding/binary"
	"errors"
)

var errBadPacking = errors.New("a packed record does not match its length")

// Packer writes or reads fields in a fixed order, for the few types that pass
// through with every event. One function lists a type's fields for both directions,
// so the two cannot disagree.
type Packer struct {
	data            []byte
	reading, failed bool
}

// Packing returns a packer that appends to dst.
func Packing(dst []byte) Packer { return Packer{data: dst} }

// Unpacking returns a packer that reads data, and keeps no reference to it in the fields.
func Unpacking(data []byte) Packer { return Packer{data: data, reading: true} }

// Packed returns what has been written.
func (p *Packer) Packed() []byte { return p.data }

// End reports whether the fields that were read made up the data exactly.
func (p *Packer) End() error {
	if p.failed || len(p.data) > 0 {
		return errBadPacking
	}
	return nil
}

func (p *Packer) take(n uint64) (taken []byte) {
	if n > uint64(len(p.data)) {
		p.data, p.failed = nil, true
		return nil
	}
	taken, p.data = p.data[:n], p.data[n:]
	return taken
}

// Number packs an integer. A negative one takes ten bytes.
func Number[T ~uint8 | ~uint32 | ~uint64 | ~int64](p *Packer, field *T) {
	if !p.reading {
		p.data = binary.AppendUvarint(p.data, uint64(*field))
	} else if value, size := binary.Uvarint(p.data); size > 0 {
		*field, p.data = T(value), p.data[size:]
	} else {
		p.data, p.failed = nil, true
	}
}

// Flags packs up to 64 booleans.
func (p *Packer) Flags(fields ...*bool) {
	var bits uint64
	for i, field := range fields {
		if *field {
			bits |= 1 << i
		}
	}
	Number(p, &bits)
	if p.reading {
		for i, field := range fields {
			*field = bits&(1<<i) != 0
		}
	}
}

// Fixed packs the bytes of an array.
func (p *Packer) Fixed(field []byte) {
	if p.reading {
		copy(field, p.take(uint64(len(field))))
	} else {
		p.data = append(p.data, field...)
	}
}

// Text packs a string.
func (p *Packer) Text(field *string) {
	length := uint64(len(*field))
	Number(p, &length)
	if p.reading {
		*field = string(p.take(length))
	} else {
		p.data = append(p.data, *field...)
	}
}

// Length packs the length of a list, whose items the caller packs next. Each must take a byte or more.
func Length[List ~[]T, T any](p *Packer, list *List) {
	length := uint64(len(*list))
	Number(p, &length)
	switch {
	case !p.reading:
	case length > uint64(len(p.data)):
		p.data, p.failed = nil, true
	case length > 0:
		*list = make(List, length)
	default:
		*list = nil
	}
}
