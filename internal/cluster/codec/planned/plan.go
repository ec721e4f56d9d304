// Package planned reads and writes the same CBOR as the library does, from a plan that is made once for each type.
// A message between nodes meets cold caches, where the library's look-ups cost a microsecond for each field (journal/fewer-wake-ups.md).
//
// It knows the shapes that frequent messages have. It leaves any other value to the library, and any input that it would not have written.
package planned

import (
	"cmp"
	"encoding"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// Codec is safe for concurrent use. Its modes must sort keys deterministically, write times as RFC 3339 with nanoseconds, and take any text.
type Codec struct {
	Encoder cbor.EncMode
	Decoder cbor.DecMode

	plans sync.Map // *plan by reflect.Type
}

type shape uint8

const (
	other shape = iota // for the library
	boolean
	unsigned
	signed
	float
	text
	byteSlice
	byteArray
	moment
	binaryValue // it has MarshalBinary and UnmarshalBinary
	pointer
	list
	record // a struct as a map
	tuple  // a struct as an array
)

type plan struct {
	shape  shape
	size   uintptr
	of     reflect.Type
	elem   *plan
	fields []field // in the order of the encoding
}

type field struct {
	key                 string // encoded
	offset              uintptr
	omitEmpty, omitZero bool
	plan
}

func (c *Codec) planOf(t reflect.Type) *plan {
	found, known := c.plans.Load(t)
	if !known {
		found, _ = c.plans.LoadOrStore(t, new(newPlan(t, nil)))
	}
	return found.(*plan)
}

func has[Methods any](t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[Methods]())
}

// newPlan is given the types that contain this one.
func newPlan(t reflect.Type, within []reflect.Type) plan {
	p := plan{size: t.Size(), of: t}
	if slices.Contains(within, t) {
		return p
	}
	switch p.shape = shapeOf(t); p.shape {
	case pointer, list:
		p.elem = new(newPlan(t.Elem(), append(within, t)))
	case record:
		p.shape, p.fields = planStruct(t, append(within, t))
	}
	return p
}

func shapeOf(t reflect.Type) shape {
	switch kind := t.Kind(); {
	case t == reflect.TypeFor[time.Time]():
		return moment
	case has[cbor.Marshaler](t), has[cbor.Unmarshaler](t), has[encoding.BinaryMarshaler](t) != has[encoding.BinaryUnmarshaler](t):
		return other
	case has[encoding.BinaryMarshaler](t):
		return binaryValue
	case kind == reflect.Bool:
		return boolean
	case reflect.Int <= kind && kind <= reflect.Int64:
		return signed
	case reflect.Uint <= kind && kind <= reflect.Uint64:
		return unsigned
	case kind == reflect.Float64:
		return float
	case kind == reflect.String:
		return text
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return byteSlice
	case kind == reflect.Array && t.Elem().Kind() == reflect.Uint8:
		return byteArray
	case kind == reflect.Slice && t.Elem().Size() > 0:
		return list
	case kind == reflect.Pointer:
		return pointer
	case kind == reflect.Struct:
		return record
	}
	return other
}

func planStruct(t reflect.Type, within []reflect.Type) (shape, []field) {
	fields, plain := fieldsOf(t, 0, within)
	byKey := slices.SortedFunc(slices.Values(fields), func(a, b field) int { return strings.Compare(a.key, b.key) })
	hidden := len(slices.CompactFunc(slices.Clone(byKey), func(a, b field) bool { return a.key == b.key })) < len(fields)
	switch options, _ := t.FieldByName("_"); {
	case !plain || hidden:
		return other, nil
	case options.Tag == "":
		return record, byKey
	case options.Tag == `cbor:",toarray"`:
		return tuple, fields
	}
	return other, nil
}

// fieldsOf lists those of embedded structs too. They are plain if none has an option that only the library knows.
func fieldsOf(t reflect.Type, offset uintptr, within []reflect.Type) (fields []field, plain bool) {
	plain = true
	for f := range t.Fields() {
		tag := cmp.Or(f.Tag.Get("cbor"), f.Tag.Get("json"))
		name, option, _ := strings.Cut(tag, ",")
		switch {
		case tag == "-", !f.IsExported() && !f.Anonymous:
		case f.Anonymous && tag == "" && f.Type.Kind() == reflect.Struct:
			embedded, allPlain := fieldsOf(f.Type, offset+f.Offset, within)
			fields, plain = append(fields, embedded...), plain && allPlain
		default:
			next := field{string(appendString(nil, textString, cmp.Or(name, f.Name))), offset + f.Offset, option == "omitempty", option == "omitzero", newPlan(f.Type, within)}
			plain = plain && !f.Anonymous && (option == "" || option == "string" || next.knowsWhenToOmit())
			next.omitZero = next.omitZero && next.shape != tuple // the library never omits one
			fields = append(fields, next)
		}
	}
	return fields, plain
}

type zeroer interface{ IsZero() bool }

func (f *field) knowsWhenToOmit() bool {
	kind := f.of.Kind()
	switch {
	case f.omitZero:
		return kind != reflect.Pointer && kind != reflect.Interface && (kind != reflect.Struct || f.shape != other)
	case f.shape == other:
		return f.omitEmpty && kind == reflect.Map && !has[cbor.Marshaler](f.of) && !has[encoding.BinaryMarshaler](f.of)
	}
	return f.omitEmpty && f.shape != moment && f.shape != float && f.shape != binaryValue && kind != reflect.Struct && kind != reflect.Array
}
