package cbor

import (
	"bytes"
	"encoding/base64"
	"errors"
	"math"
	"math/big"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/x448/float16"
)

// maxJSONDepth is Jetstream's. A much deeper record would overflow the stack of some consumers' parsers.
const maxJSONDepth = 128

// The reasons why a record has no JSON form. Their texts are shown to consumers.
var (
	errNotAMap    = errors.New("the record is not one CBOR map")
	errTooDeep    = errors.New("the record is nested more than 128 deep")
	errBadKey     = errors.New("the record has a key that is repeated or is not UTF-8 text")
	errNoSuchKind = errors.New("the record has a value that JSON lacks")
)

// ErrTooLong is one more such reason.
var ErrTooLong = errors.New("the record would be many times its size in JSON")

// AppendJSON appends a record in the protocol's JSON form. Real records go beyond the data model, so floats
// are written as numbers, and bytes that are not UTF-8 as U+FFFD. It stops once it has written
// more than limit bytes. After an error dst has its old length.
func AppendJSON(dst, record []byte, limit int) ([]byte, error) {
	if !Value(record).IsMap() {
		return dst, errNotAMap
	}
	w := jsonWriter{out: dst, rest: record, end: len(dst) + limit}
	err := w.value(1)
	if err == nil && len(w.rest) > 0 {
		err = errNotAMap
	} else if err == nil && len(w.out) > w.end {
		err = ErrTooLong
	}
	if err != nil {
		return w.out[:len(dst)], err
	}
	return w.out, nil
}

type jsonWriter struct {
	out, rest []byte
	end       int // the most that out may have
}

func (w *jsonWriter) value(depth int) error {
	if len(w.out) > w.end {
		return ErrTooLong
	}
	item := w.rest
	major, argument, size := head(item)
	w.rest = item[size:]
	if size == 0 || (majorBytes <= major && major <= majorMap && argument > uint64(len(w.rest))) {
		return ErrMalformed
	}
	switch major {
	case majorText:
		w.out, _ = jsontext.AppendQuote(w.out, w.rest[:argument]) // it replaces what is not UTF-8
		w.rest = w.rest[argument:]
	case majorBytes:
		w.out = append(base64.RawStdEncoding.AppendEncode(append(w.out, `{"$bytes":"`...), w.rest[:argument]), `"}`...)
		w.rest = w.rest[argument:]
	case majorArray, majorMap:
		if depth > maxJSONDepth {
			return errTooDeep
		}
		if major == majorArray {
			return w.array(int(argument), depth)
		}
		return w.object(int(argument), depth)
	default:
		return w.scalar(item)
	}
	return nil
}

func (w *jsonWriter) scalar(item []byte) error {
	v, rest, err := Cut(item)
	if err != nil {
		return err
	}
	w.rest = rest
	if number, ok := v.Int(); ok {
		w.out = strconv.AppendInt(w.out, number, 10)
	} else if link, ok := v.Link(); ok {
		w.out = append(link.AppendText(append(w.out, `{"$link":"`...)), `"}`...)
	} else if truth, ok := v.Bool(); ok {
		w.out = strconv.AppendBool(w.out, truth)
	} else if v.IsNull() {
		w.out = append(w.out, "null"...)
	} else {
		return w.unusualNumber(v)
	}
	return nil
}

// unusualNumber writes a float of any width, or an integer beyond 64 signed bits.
func (w *jsonWriter) unusualNumber(v Value) error {
	var number float64
	switch major, bits, size := head(v); {
	case major == majorTag || size < 3:
		return errNoSuchKind
	case major == majorUint:
		w.out = strconv.AppendUint(w.out, bits, 10)
		return nil
	case major == majorNegative:
		large := new(big.Int).SetUint64(bits)
		w.out = large.Not(large).Append(w.out, 10)
		return nil
	case size == 3:
		number = float64(float16.Frombits(uint16(bits)).Float32())
	case size == 5:
		number = float64(math.Float32frombits(uint32(bits)))
	default:
		number = math.Float64frombits(bits)
	}
	if math.IsNaN(number) || math.IsInf(number, 0) {
		return errNoSuchKind
	}
	w.out = jsontext.AppendFloat(w.out, number, 64)
	return nil
}

func (w *jsonWriter) array(count, depth int) error {
	w.out = append(w.out, '[')
	for i := range count {
		if i > 0 {
			w.out = append(w.out, ',')
		}
		if err := w.value(depth + 1); err != nil {
			return err
		}
	}
	w.out = append(w.out, ']')
	return nil
}

func (w *jsonWriter) object(count, depth int) error {
	w.out = append(w.out, '{')
	// Keys are noted as they pass: to look for them again would read a nested value once for each level.
	keys := make([][]byte, 0, 16)
	var previous []byte
	sorted := true // and so without repeats
	for i := range count {
		if i > 0 {
			w.out = append(w.out, ',')
		}
		key, err := w.key()
		if err != nil {
			return err
		}
		sorted = sorted && (i == 0 || len(previous) < len(key) || len(previous) == len(key) && bytes.Compare(previous, key) < 0)
		previous, keys, w.out = key, append(keys, key), append(w.out, ':')
		if err := w.value(depth + 1); err != nil {
			return err
		}
	}
	w.out = append(w.out, '}')
	if !sorted && repeatsAKey(keys) {
		return errBadKey
	}
	return nil
}

func (w *jsonWriter) key() (key []byte, err error) {
	_, length, size := head(w.rest)
	switch {
	case len(w.rest) > 0 && w.rest[0]&majorMask != majorText:
		return nil, errBadKey
	case len(w.out) > w.end:
		return nil, ErrTooLong
	case size == 0 || length > uint64(len(w.rest)-size):
		return nil, ErrMalformed
	}
	key, w.rest = w.rest[size:][:length], w.rest[size:][length:]
	if w.out, err = jsontext.AppendQuote(w.out, key); err != nil { // two keys that are not UTF-8 could become the same
		return nil, errBadKey
	}
	return key, nil
}

func repeatsAKey(keys [][]byte) bool {
	slices.SortFunc(keys, bytes.Compare)
	return len(slices.CompactFunc(keys, bytes.Equal)) < len(keys)
}
