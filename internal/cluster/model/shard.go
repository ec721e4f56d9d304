package model

import (
	"fmt"
	"slices"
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

// Cover is a union of shards. Empty, it is the whole feed.
type Cover []Shard

// maxCover keeps Has cheap. A larger union is taken to be the whole feed.
const maxCover = 16

// CoverOf returns a cover that includes every one of the shards, which are distinct.
func CoverOf(shards ...Shard) Cover {
	if len(shards) > maxCover || slices.ContainsFunc(shards, func(s Shard) bool { return s.Of <= 1 }) || complete(shards) {
		return nil
	}
	return shards
}

// complete reports whether shards hold all the parts of some division.
func complete(shards []Shard) bool {
	return slices.ContainsFunc(shards, func(s Shard) bool {
		for index := range s.Of {
			if !slices.Contains(shards, Shard{index, s.Of}) {
				return false
			}
		}
		return true
	})
}

// Has reports whether an account with the key is covered.
func (c Cover) Has(key uint32) bool {
	return len(c) == 0 || slices.ContainsFunc(c, func(s Shard) bool { return s.Has(key) })
}

// Includes reports whether each shard of other lies within one shard of c.
func (c Cover) Includes(other Cover) bool {
	if len(c) == 0 {
		return true
	}
	for _, part := range other {
		if !slices.ContainsFunc(c, func(s Shard) bool { return part.Of%s.Of == 0 && s.Has(part.Index) }) {
			return false
		}
	}
	return len(other) > 0
}

// Share is the part of all accounts that is covered, or more where shards overlap.
func (c Cover) Share() float64 {
	if len(c) == 0 {
		return 1
	}
	share := 0.0
	for _, s := range c {
		share += 1 / float64(max(s.Of, 1))
	}
	return min(share, 1)
}
