// Package sig holds accounts' public keys and checks signatures made with them.
// It knows both curves of the protocol, and accepts low-S signatures only.
package sig

import (
	"fmt"
	"strings"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/mr-tron/base58"
)

// Key is a curve tag followed by a compressed point. The zero value means none.
// The tags are stored on disk and never change.
type Key [34]byte

const (
	tagK256 = 1
	tagP256 = 2
)

const (
	didKeyPrefix = "did:key:"
	// maxKeyText is checked first, since base58 takes quadratic time.
	maxKeyText = 128
)

var multicodecs = map[byte]string{tagK256: "\xe7\x01", tagP256: "\x80\x24"}

// ParseDIDKey reads a key in the form "did:key:z...".
func ParseDIDKey(s string) (Key, error) {
	multikey, ok := strings.CutPrefix(s, didKeyPrefix)
	if !ok {
		return Key{}, fmt.Errorf("key %.60q does not start with %s", s, didKeyPrefix)
	}
	return ParseMultikey(multikey)
}

// ParseMultikey reads the publicKeyMultibase of a Multikey verification method.
func ParseMultikey(s string) (Key, error) {
	raw, err := decodeMultibase(s)
	if err != nil {
		return Key{}, err
	}
	for tag, codec := range multicodecs {
		if point, ok := strings.CutPrefix(string(raw), codec); ok && len(point) == len(Key{})-1 {
			return fromPoint(tag, []byte(point))
		}
	}
	return Key{}, fmt.Errorf("key %q is not a compressed k256 or P-256 key", s)
}

// ParseLegacy reads a verification method of the older types, whose
// publicKeyMultibase is a bare point.
func ParseLegacy(methodType, multibase string) (Key, error) {
	point, err := decodeMultibase(multibase)
	if err != nil {
		return Key{}, err
	}
	switch methodType {
	case "EcdsaSecp256k1VerificationKey2019":
		return fromPoint(tagK256, point)
	case "EcdsaSecp256r1VerificationKey2019":
		return fromPoint(tagP256, point)
	}
	return Key{}, fmt.Errorf("unsupported key type %.60q", methodType)
}

func decodeMultibase(s string) ([]byte, error) {
	text, ok := strings.CutPrefix(s, "z")
	if !ok || len(s) > maxKeyText {
		return nil, fmt.Errorf("key %.60q is not base58 text of at most %d characters", s, maxKeyText)
	}
	raw, err := base58.Decode(text)
	if err != nil {
		return nil, fmt.Errorf("key %q: %w", s, err)
	}
	return raw, nil
}

// fromPoint compresses a point. One that is compressed already is taken as it is:
// finding out that it is off the curve costs as much as a signature, and such a
// key verifies none.
func fromPoint(tag byte, point []byte) (Key, error) {
	var (
		public atcrypto.PublicKey
		err    error
	)
	switch {
	case len(point) == len(Key{})-1 && point[0]|1 == 3:
		return Key(append([]byte{tag}, point...)), nil
	case tag == tagK256:
		public, err = atcrypto.ParsePublicUncompressedBytesK256(point)
	default:
		public, err = atcrypto.ParsePublicUncompressedBytesP256(point)
	}
	if err != nil {
		return Key{}, fmt.Errorf("key is not a point of its curve: %w", err)
	}
	key := Key{tag}
	copy(key[1:], public.Bytes())
	return key, nil
}

// IsZero reports whether there is no key.
func (k Key) IsZero() bool { return k == Key{} }

// String returns the key as a did:key, or "" for the zero Key.
func (k Key) String() string {
	if k.IsZero() {
		return ""
	}
	return didKeyPrefix + "z" + base58.Encode(append([]byte(multicodecs[k[0]]), k[1:]...))
}

// IsP256 reports a key on the curve that few accounts use.
func (k Key) IsP256() bool { return k[0] == tagP256 }
