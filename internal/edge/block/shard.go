package block

import (
	"fmt"
	"strconv"
	"strings"
)

// Shard is the accounts whose shard key, modulo Of, is Index. The zero value
// is the whole feed.
type Shard struct{ Index, Of uint32 }

// ParseShard reads "i/n".
func ParseShard(text string) (Shard, error) {
	left, right, _ := strings.Cut(text, "/")
	index, badIndex := strconv.ParseUint(left, 10, 16)
	of, badCount := strconv.ParseUint(right, 10, 16)
	if badIndex != nil || badCount != nil || index >= of {
		return Shard{}, fmt.Errorf("shard must be i/n with 0 <= i < n <= 65535, such as 0/4, but is %.40q", text)
	}
	return Shard{Index: uint32(index), Of: uint32(of)}, nil
}

// Has reports whether an account with the key is in the shard.
func (s Shard) Has(key uint32) bool { return s.Of <= 1 || key%s.Of == s.Index }

// String is "i/n", or empty for the whole feed.
func (s Shard) String() string {
	if s.Of == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", s.Index, s.Of)
}
