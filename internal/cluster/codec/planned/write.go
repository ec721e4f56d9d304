package planned

import (
	"encoding"
	"encoding/binary"
	"math"
	"reflect"
	"slices"
	"time"
	"unsafe"
)

// CBOR's major types, and the first bytes of simple values.
const (
	positive, negative, byteString, textString, array, dictionary = 0 << 5, 1 << 5, 2 << 5, 3 << 5, 4 << 5, 5 << 5
	no, yes, null, double                                         = 0xf4, 0xf5, 0xf6, 0xfb
)

const exponent = 0x7ff << 52

// Append encodes what a pointer points to.
func (c *Codec) Append(dst []byte, message any) ([]byte, error) {
	w := writer{Codec: c}
	dst = w.value(dst, c.planOf(reflect.TypeOf(message)), unsafe.Pointer(new(reflect.ValueOf(message).UnsafePointer())))
	return dst, w.err
}

type writer struct {
	*Codec
	err error // the first
}

func (w *writer) checked(data []byte, err error) []byte {
	if w.err == nil {
		w.err = err
	}
	return data
}

func (w *writer) value(dst []byte, p *plan, at unsafe.Pointer) []byte {
	switch p.shape {
	case boolean:
		return append(dst, no+*(*byte)(at))
	case unsigned:
		return appendHead(dst, positive, loadBits(at, p.size))
	case signed:
		n := signExtend(loadBits(at, p.size), p.size)
		if n < 0 {
			return appendHead(dst, negative, uint64(^n))
		}
		return appendHead(dst, positive, uint64(n))
	case float:
		if bits := loadBits(at, p.size); bits&exponent != exponent { // the library shortens infinities and NaN
			return binary.BigEndian.AppendUint64(append(dst, double), bits)
		}
	case text:
		return appendString(dst, textString, *(*string)(at))
	case byteSlice, list, pointer:
		return w.referent(dst, p, at)
	case byteArray:
		return appendString(dst, byteString, unsafe.Slice((*byte)(at), p.size))
	case moment:
		return w.moment(dst, p, at)
	case binaryValue:
		return appendString(dst, byteString, w.checked(reflect.NewAt(p.of, at).Interface().(encoding.BinaryMarshaler).MarshalBinary()))
	case record:
		return w.record(dst, p, at)
	case tuple:
		dst = appendHead(dst, array, uint64(len(p.fields)))
		for i := range p.fields {
			dst = w.value(dst, &p.fields[i].plan, unsafe.Add(at, p.fields[i].offset))
		}
		return dst
	}
	return w.byLibrary(dst, p, at)
}

func (w *writer) byLibrary(dst []byte, p *plan, at unsafe.Pointer) []byte {
	return append(dst, w.checked(w.Encoder.Marshal(reflect.NewAt(p.of, at).Interface()))...)
}

// referent writes a pointer or a slice, each of which begins with an address.
func (w *writer) referent(dst []byte, p *plan, at unsafe.Pointer) []byte {
	switch first := *(*unsafe.Pointer)(at); {
	case first == nil:
		return append(dst, null)
	case p.shape == pointer:
		return w.value(dst, p.elem, first)
	case p.shape == byteSlice:
		return appendString(dst, byteString, *(*[]byte)(at))
	default:
		dst = appendHead(dst, array, uint64(lengthAt(at)))
		for i := range uintptr(lengthAt(at)) {
			dst = w.value(dst, p.elem, unsafe.Add(first, i*p.elem.size))
		}
		return dst
	}
}

func (w *writer) moment(dst []byte, p *plan, at unsafe.Pointer) []byte {
	t := (*time.Time)(at)
	if t.IsZero() {
		return append(dst, null)
	}
	written, err := t.AppendText(make([]byte, 0, len(time.RFC3339Nano)))
	if err != nil {
		return w.byLibrary(dst, p, at)
	}
	return appendString(dst, textString, written)
}

func (w *writer) record(dst []byte, p *plan, at unsafe.Pointer) []byte {
	start, count := len(dst), uint64(0)
	dst = append(dst, 0) // for a short head
	for i := range p.fields {
		f := &p.fields[i]
		if value := unsafe.Add(at, f.offset); !f.omitted(value) {
			dst, count = w.value(append(dst, f.key...), &f.plan, value), count+1
		}
	}
	return slices.Replace(dst, start, start+1, appendHead(make([]byte, 0, longestHead), dictionary, count)...)
}

func (f *field) omitted(at unsafe.Pointer) bool {
	switch {
	case f.omitZero:
		value := reflect.NewAt(f.of, at)
		if own, ok := value.Interface().(zeroer); ok {
			return own.IsZero()
		}
		return value.Elem().IsZero()
	case !f.omitEmpty:
		return false
	case f.shape == text:
		return *(*string)(at) == ""
	case f.shape == byteSlice || f.shape == list:
		return lengthAt(at) == 0
	case f.shape == other:
		return reflect.NewAt(f.of, at).Elem().Len() == 0
	}
	return loadBits(at, f.size) == 0
}

// lengthAt is that of a slice of any type.
func lengthAt(at unsafe.Pointer) int { return len(*(*[]struct{})(at)) }

func loadBits(at unsafe.Pointer, size uintptr) uint64 {
	switch size {
	case 1:
		return uint64(*(*uint8)(at))
	case 2:
		return uint64(*(*uint16)(at))
	case 4:
		return uint64(*(*uint32)(at))
	}
	return *(*uint64)(at)
}

func signExtend(bits uint64, size uintptr) int64 { return int64(bits<<(64-8*size)) >> (64 - 8*size) }

const longestHead = 9

func appendHead(dst []byte, major byte, n uint64) []byte {
	switch {
	case n < 24:
		return append(dst, major|byte(n))
	case n <= math.MaxUint8:
		return append(dst, major|24, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(dst, major|25), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(dst, major|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(dst, major|27), n)
}

func appendString[T string | []byte](dst []byte, major byte, s T) []byte {
	return append(appendHead(dst, major, uint64(len(s))), s...)
}
