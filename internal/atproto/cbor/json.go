package cbor

import (
	"bytes"
	"encoding/base64"
	"errors"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// maxJSONDepth leaves room for an envelope below 128, where common parsers give up.
const maxJSONDepth = 100

// The reasons why a record has no JSON form. Their texts are shown to consumers.
var (
	errNotAMap    = errors.New("the record is not one CBOR map")
	errTooDeep    = errors.New("the record is nested more than 100 deep")
	errBadText    = errors.New("the record has text that is not UTF-8")
	errBadKey     = errors.New("the record has a key that is repeated or is not text")
	errNoSuchKind = errors.New("the record has a float, or another value that the data model lacks")
)

// AppendJSON appends a record in the protocol's JSON form. After an error dst has its old length.
func AppendJSON(dst, record []byte) ([]byte, error) {
	if !Value(record).IsMap() {
		return dst, errNotAMap
	}
	w := jsonWriter{out: dst, rest: record}
	err := w.value(1)
	if err == nil && len(w.rest) > 0 {
		err = errNotAMap
	}
	if err != nil {
		return w.out[:len(dst)], err
	}
	return w.out, nil
}

type jsonWriter struct{ out, rest []byte }

func (w *jsonWriter) value(depth int) (err error) {
	item := w.rest
	major, argument, size := head(item)
	w.rest = item[size:]
	if size == 0 || (majorBytes <= major && major <= majorMap && argument > uint64(len(w.rest))) {
		return ErrMalformed
	}
	switch major {
	case majorText:
		if w.out, err = jsontext.AppendQuote(w.out, w.rest[:argument]); err != nil {
			return errBadText
		}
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
		return w.object(item, int(argument), depth)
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
		return errNoSuchKind
	}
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

func (w *jsonWriter) object(item []byte, count, depth int) error {
	w.out = append(w.out, '{')
	var previous []byte
	sorted := true // and so without repeats
	for i := range count {
		if i > 0 {
			w.out = append(w.out, ',')
		}
		key := w.rest
		if len(key) > 0 && key[0]&majorMask != majorText {
			return errBadKey
		}
		if err := w.value(depth + 1); err != nil {
			return err
		}
		key, _ = Value(key[:len(key)-len(w.rest)]).Text()
		sorted = sorted && (i == 0 || len(previous) < len(key) || len(previous) == len(key) && bytes.Compare(previous, key) < 0)
		previous, w.out = key, append(w.out, ':')
		if err := w.value(depth + 1); err != nil {
			return err
		}
	}
	w.out = append(w.out, '}')
	if !sorted && repeatsAKey(item[:len(item)-len(w.rest)]) {
		return errBadKey
	}
	return nil
}

func repeatsAKey(v Value) bool {
	seen := map[string]bool{}
	for key := range v.Fields() {
		if seen[string(key)] {
			return true
		}
		seen[string(key)] = true
	}
	return false
}
