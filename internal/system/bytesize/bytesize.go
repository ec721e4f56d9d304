// Package bytesize reads amounts of bytes as people type them.
package bytesize

import (
	"errors"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// Parse takes a number with an optional unit, such as 1.5GB or 384MiB.
func Parse(text string) (int64, error) {
	if strings.Contains(text, ",") {
		return 0, errors.New("a comma may stand for a point or for thousands: write 1.5GB, or 1500MB")
	}
	bytes, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || bytes > math.MaxInt64 {
		return 0, errors.New("give a number and a unit, such as 500GB or 384MiB")
	}
	return int64(bytes), nil
}
