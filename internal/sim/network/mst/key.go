package mst

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// The collections that a key can name, in the order of their paths.
const (
	Status = iota
	Like
	Post
	Repost
	Block
	Follow
	Music
	Rare
)

// Collections holds their names.
var Collections = [...]string{
	"app.bsky.actor.status", "app.bsky.feed.like", "app.bsky.feed.post", "app.bsky.feed.repost",
	"app.bsky.graph.block", "app.bsky.graph.follow", "org.example.music.playing", "org.example.rare.entry",
}

const (
	// tidBits holds any time before the year 2041.
	tidBits     = 61
	tidAlphabet = "234567abcdefghijklmnopqrstuvwxyz"
	maxPathLen  = 40
)

// TID is a rev or a record key: microseconds since 1970, and then ten bits of clock id.
type TID uint64

// Append appends the TID's 13 characters.
func (t TID) Append(b []byte) []byte {
	for shift := 60; shift >= 0; shift -= 5 {
		b = append(b, tidAlphabet[t>>shift&31])
	}
	return b
}

func (t TID) String() string { return string(t.Append(make([]byte, 0, 13))) }

// Key is a record's path in eight bytes. Keys sort as their paths do.
type Key uint64

// NewKey returns the key of a record in one of the Collections.
func NewKey(collection int, record TID) Key {
	return Key(collection)<<tidBits | Key(record)%(1<<tidBits)
}

// Split undoes NewKey.
func (k Key) Split() (collection int, record TID) { return int(k >> tidBits), TID(k % (1 << tidBits)) }

// Collection returns the first half of the path.
func (k Key) Collection() string { return Collections[k>>tidBits] }

// Append appends the path.
func (k Key) Append(b []byte) []byte {
	return TID(k % (1 << tidBits)).Append(append(append(b, k.Collection()...), '/'))
}

func (k Key) String() string { return string(k.Append(make([]byte, 0, maxPathLen))) }

// Height is the level of the node that holds the key.
func (k Key) Height() int {
	digest := sha256.Sum256(k.Append(make([]byte, 0, maxPathLen)))
	return bits.LeadingZeros64(binary.BigEndian.Uint64(digest[:])) / 2
}
