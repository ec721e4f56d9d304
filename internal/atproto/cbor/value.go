// Package cbor reads and writes the protocol's subset of CBOR without
// allocating.
//
// There are two readers. Value is for envelopes, which are written out again
// and so may come in any key order or integer width. Scanner is for blocks that
// are hashed, and accepts their one canonical encoding only.
package cbor

import (
	"errors"
	"iter"
	"math"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// The major types, in the position that they have in an item's first byte.
const (
	majorUint byte = iota << 5
	majorNegative
	majorBytes
	majorText
	majorArray
	majorMap
	majorTag
	majorSimple

	majorMask = majorSimple
)

// Whole encodings of the simple values.
const (
	False = "\xf4"
	True  = "\xf5"
	Null  = "\xf6"
)

const (
	linkTag = 42
	// firstSized is the first "additional information" that announces an argument
	// in the bytes that follow.
	firstSized = 24
)

// ErrMalformed means that bytes are cut short, or are not CBOR of definite length.
var ErrMalformed = errors.New("malformed or truncated CBOR")

// head reads the start of an item. Its size is 0 if it is malformed.
func head(b []byte) (major byte, argument uint64, size int) {
	if len(b) == 0 {
		return 0, 0, 0
	}
	major, info := b[0]&majorMask, b[0]&^majorMask
	if info < firstSized {
		return major, uint64(info), 1
	}
	size = 1 + 1<<(info-firstSized)
	if size > maxHeadSize || size > len(b) {
		return 0, 0, 0
	}
	for _, c := range b[1:size] {
		argument = argument<<8 | uint64(c)
	}
	if major == majorSimple && size == 2 && argument < 32 {
		return 0, 0, 0 // these simple values have a short form only
	}
	return major, argument, size
}

// Value is one well-formed item. Its methods report false for another type.
type Value []byte

// Cut splits b after its first item. It takes no memory, however deep the item.
func Cut(b []byte) (v Value, rest []byte, err error) {
	rest = b
	for pending := 1; pending > 0; pending-- {
		if len(rest) > 0 && rest[0]-majorText < firstSized && int(rest[0]-majorText) < len(rest) {
			rest = rest[1+rest[0]-majorText:] // a short text, as every key is
			continue
		}
		major, argument, size := head(rest)
		rest = rest[size:]
		if size == 0 || (majorBytes <= major && major <= majorMap && argument > uint64(len(rest))) {
			return nil, nil, ErrMalformed
		}
		switch major {
		case majorBytes, majorText:
			rest = rest[argument:]
		case majorArray:
			pending += int(argument)
		case majorMap:
			pending += 2 * int(argument)
		case majorTag:
			pending++
		}
	}
	return b[:len(b)-len(rest)], rest, nil
}

// content returns the argument and what follows the head.
func (v Value) content(want byte) (uint64, []byte, bool) {
	major, argument, size := head(v)
	if size == 0 || major != want {
		return 0, nil, false
	}
	return argument, v[size:len(v):len(v)], true
}

// IsNull reports whether the value is null.
func (v Value) IsNull() bool { return string(v) == Null }

// IsMap reports whether the value is a map.
func (v Value) IsMap() bool { return len(v) > 0 && v[0]&majorMask == majorMap }

// Bool returns a boolean.
func (v Value) Bool() (value, ok bool) {
	return string(v) == True, string(v) == True || string(v) == False
}

// Int returns an integer that fits in 64 signed bits.
func (v Value) Int() (int64, bool) {
	major, argument, size := head(v)
	switch {
	case size == 0 || major > majorNegative || argument > math.MaxInt64:
		return 0, false
	case major == majorNegative:
		return -1 - int64(argument), true
	}
	return int64(argument), true
}

// Bytes returns a byte string.
func (v Value) Bytes() ([]byte, bool) {
	_, content, ok := v.content(majorBytes)
	return content, ok
}

// Text returns a text string, which may not be valid UTF-8.
func (v Value) Text() ([]byte, bool) {
	_, content, ok := v.content(majorText)
	return content, ok
}

// Link returns a link of any kind.
func (v Value) Link() (cid.Link, bool) {
	tag, tagged, _ := v.content(majorTag)
	if tag != linkTag {
		return nil, false
	}
	content, _ := Value(tagged).Bytes()
	return linkIn(content)
}

// linkIn reads the byte string that the link tag wraps.
func linkIn(content []byte) (cid.Link, bool) {
	if len(content) == 0 || content[0] != 0 {
		return nil, false
	}
	link, rest, ok := cid.Cut(content[1:])
	if !ok || len(rest) > 0 {
		return nil, false
	}
	return link, true
}

// Len returns the length of an array.
func (v Value) Len() (int, bool) {
	count, _, ok := v.content(majorArray)
	return int(count), ok
}

// Items yields the items of an array, and nothing for another type.
func (v Value) Items() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		_, rest, _ := v.content(majorArray)
		for len(rest) > 0 {
			var item Value
			item, rest, _ = Cut(rest)
			if !yield(item) {
				return
			}
		}
	}
}

// Fields yields the entries of a map whose keys are text, and nothing for
// another type.
func (v Value) Fields() iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		_, rest, _ := v.content(majorMap)
		for len(rest) > 0 {
			var key, value Value
			key, rest, _ = Cut(rest)
			value, rest, _ = Cut(rest)
			if name, ok := key.Text(); ok && !yield(name, value) {
				return
			}
		}
	}
}
