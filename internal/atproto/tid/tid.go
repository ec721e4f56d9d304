// Package tid reads and writes timestamp identifiers, the form of every rev.
package tid

import (
	"fmt"
	"strings"
	"time"
)

// TID is a timestamp identifier. Numeric order is the order of the text form.
// The zero value means absent.
type TID uint64

// Size is the length of the text form.
const Size = 13

const (
	alphabet    = "234567abcdefghijklmnopqrstuvwxyz"
	clockIDBits = 10
)

// At is the least of a time.
func At(t time.Time) TID { return TID(t.UnixMicro()) << clockIDBits }

// Parse reads the text form.
func Parse[S ~string | ~[]byte](s S) (TID, error) {
	if len(s) != Size || s[0] > 'j' {
		return 0, syntaxError(string(s))
	}
	var t TID
	var all byte
	for i := range Size {
		t, all = t<<5|TID(values[s[i]]), all|values[s[i]]
	}
	if int(all) >= len(alphabet) {
		return 0, syntaxError(string(s))
	}
	return t, nil
}

// values has 255 for each byte outside the alphabet. A branch between digits and letters would often be guessed wrongly.
var values = func() (values [256]byte) {
	for c := range values {
		values[c] = byte(strings.IndexByte(alphabet, byte(c)))
	}
	return values
}()

func syntaxError(s string) error { return fmt.Errorf("%.40q is not a TID", s) }

// Append appends the text form to dst.
func (t TID) Append(dst []byte) []byte {
	for shift := 5 * (Size - 1); shift >= 0; shift -= 5 {
		dst = append(dst, alphabet[t>>shift&31])
	}
	return dst
}

// String returns the text form, or "" for the zero TID.
func (t TID) String() string {
	if t == 0 {
		return ""
	}
	return string(t.Append(make([]byte, 0, Size)))
}

// Time returns the moment that the TID encodes.
func (t TID) Time() time.Time { return time.UnixMicro(int64(t >> clockIDBits)).UTC() }
