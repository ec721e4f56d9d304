package planned

import (
	"encoding"
	"encoding/binary"
	"math"
	"reflect"
	"time"
	"unsafe"
)

// Unmarshal decodes data into the zero value that a pointer points to, which keeps no reference to data.
func (c *Codec) Unmarshal(data []byte, message any) error {
	target := reflect.ValueOf(message)
	if r := (reader{c, data}); r.value(c.planOf(target.Type()).elem, target.UnsafePointer()) && len(r.rest) == 0 {
		return nil
	}
	target.Elem().SetZero()
	return c.Decoder.Unmarshal(data, message)
}

// reader's methods report whether they have found what the plan expects.
type reader struct {
	*Codec
	rest []byte
}

func (r *reader) value(p *plan, at unsafe.Pointer) bool {
	if (p.shape == pointer || p.shape == list || p.shape == byteSlice || p.shape == moment) && r.skip(null) {
		return true
	}
	switch p.shape {
	case boolean:
		*(*bool)(at) = r.skip(yes)
		return *(*bool)(at) || r.skip(no)
	case unsigned:
		n, ok := r.head(positive)
		return ok && storeBits(at, p.size, n) == n
	case signed:
		return r.signed(p, at)
	case float:
		if len(r.rest) >= longestHead && r.skip(double) {
			*(*uint64)(at), r.rest = binary.BigEndian.Uint64(r.rest), r.rest[longestHead-1:]
			return true
		}
	case text:
		s, ok := r.bytes(textString)
		*(*string)(at) = string(s)
		return ok
	case byteSlice:
		s, ok := r.bytes(byteString)
		*(*[]byte)(at) = append(make([]byte, 0, len(s)), s...)
		return ok
	case byteArray:
		s, ok := r.bytes(byteString)
		return ok && copy(unsafe.Slice((*byte)(at), p.size), s) == len(s)
	case moment:
		s, ok := r.bytes(textString)
		return ok && (*time.Time)(at).UnmarshalText(s) == nil
	case binaryValue:
		s, ok := r.bytes(byteString)
		return ok && reflect.NewAt(p.of, at).Interface().(encoding.BinaryUnmarshaler).UnmarshalBinary(s) == nil
	case pointer:
		*(*unsafe.Pointer)(at) = reflect.New(p.elem.of).UnsafePointer()
		return !r.meetsOddity() && r.value(p.elem, *(*unsafe.Pointer)(at))
	case list:
		return r.list(p, at)
	case record:
		return r.record(p, at)
	case tuple:
		n, ok := r.head(array)
		for i := range p.fields {
			ok = ok && r.value(&p.fields[i].plan, unsafe.Add(at, p.fields[i].offset))
		}
		return ok && n == uint64(len(p.fields))
	}
	var err error
	r.rest, err = r.Decoder.UnmarshalFirst(r.rest, reflect.NewAt(p.of, at).Interface())
	return err == nil
}

// meetsOddity reports a tag or "undefined", either of which the library may take for a nil pointer.
func (r *reader) meetsOddity() bool {
	const tag, undefined = 6, 0xf7
	return len(r.rest) > 0 && (r.rest[0]>>5 == tag || r.rest[0] == undefined)
}

func (r *reader) signed(p *plan, at unsafe.Pointer) bool {
	var flip uint64
	n, ok := r.head(positive)
	if !ok {
		flip = math.MaxUint64
		n, ok = r.head(negative)
	}
	return ok && n <= math.MaxInt64 && signExtend(storeBits(at, p.size, n^flip), p.size) == int64(n^flip)
}

func (r *reader) list(p *plan, at unsafe.Pointer) bool {
	n, ok := r.head(array)
	if !ok || n > uint64(len(r.rest)) {
		return false
	}
	items := reflect.MakeSlice(p.of, int(n), int(n))
	reflect.NewAt(p.of, at).Elem().Set(items)
	for i := uintptr(0); ok && i < uintptr(n); i++ {
		ok = r.value(p.elem, unsafe.Add(items.UnsafePointer(), i*p.elem.size))
	}
	return ok
}

func (r *reader) record(p *plan, at unsafe.Pointer) bool {
	left, ok := r.head(dictionary)
	for i := 0; ok && left > 0 && i < len(p.fields); i++ {
		if f := &p.fields[i]; len(r.rest) >= len(f.key) && string(r.rest[:len(f.key)]) == f.key {
			r.rest, left = r.rest[len(f.key):], left-1
			ok = r.value(&f.plan, unsafe.Add(at, f.offset))
		}
	}
	return ok && left == 0
}

func (r *reader) skip(simple byte) bool {
	found := len(r.rest) > 0 && r.rest[0] == simple
	if found {
		r.rest = r.rest[1:]
	}
	return found
}

// head takes nothing unless it succeeds.
func (r *reader) head(major byte) (n uint64, ok bool) {
	if len(r.rest) == 0 || r.rest[0] < major || r.rest[0] > major|27 {
		return 0, false
	}
	if n = uint64(r.rest[0] - major); n < 24 {
		r.rest = r.rest[1:]
		return n, true
	}
	end := 1 + 1<<(n-24)
	if len(r.rest) < end {
		return 0, false
	}
	n = 0
	for _, b := range r.rest[1:end] {
		n = n<<8 | uint64(b)
	}
	r.rest = r.rest[end:]
	return n, true
}

func (r *reader) bytes(major byte) (s []byte, ok bool) {
	n, ok := r.head(major)
	if !ok || n > uint64(len(r.rest)) {
		return nil, false
	}
	s, r.rest = r.rest[:n], r.rest[n:]
	return s, true
}

// storeBits returns those that had room.
func storeBits(at unsafe.Pointer, size uintptr, bits uint64) uint64 {
	switch size {
	case 1:
		*(*uint8)(at) = uint8(bits)
	case 2:
		*(*uint16)(at) = uint16(bits)
	case 4:
		*(*uint32)(at) = uint32(bits)
	default:
		*(*uint64)(at) = bits
	}
	return loadBits(at, size)
}
