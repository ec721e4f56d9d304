//go:build libsecp256k1

package sig

/*
#cgo linux LDFLAGS: -l:libsecp256k1.a
#cgo !linux LDFLAGS: -lsecp256k1
#cgo noescape parse_key
#cgo nocallback parse_key
#cgo noescape verify_compact
#cgo nocallback verify_compact

#include <secp256k1.h>

static int parse_key(secp256k1_pubkey *key, const unsigned char *point) {
	return secp256k1_ec_pubkey_parse(secp256k1_context_static, key, point, 33);
}

static int verify_compact(const secp256k1_pubkey *key, const unsigned char *digest, const unsigned char *compact) {
	secp256k1_ecdsa_signature signature;
	return secp256k1_ecdsa_signature_parse_compact(secp256k1_context_static, &signature, compact)
		&& secp256k1_ecdsa_verify(secp256k1_context_static, &signature, digest, key);
}
*/
import "C"

import "driftwood.example/driftwood/internal/atproto/sig/k256"

// The tag checks a new key in 47 µs, not 66, and is off since it needs cgo and the library. Set it, as
// make release does, for processors without AVX-512 IFMA: the others gain nothing (journal/vector-signatures.md).
const scalarBackend = "libsecp256k1"

// The library asks for this before its static context is used.
func init() { C.secp256k1_selftest() }

type libsecpKey struct{ parsed C.secp256k1_pubkey }

// keepAfter is the use of a key from which a table pays: with one, groups are
// checked faster than the library does it.
const keepAfter = 4

func prepareK256(point *[33]byte, keep bool) (publicKey, bool) {
	if keep {
		return k256.Parse(point, k256.Often)
	}
	key := new(libsecpKey)
	return key, C.parse_key(&key.parsed, (*C.uchar)(&point[0])) == 1
}

func (k *libsecpKey) Verify(digest *[32]byte, signature *[signatureSize]byte) bool {
	return C.verify_compact(&k.parsed, (*C.uchar)(&digest[0]), (*C.uchar)(&signature[0])) == 1
}
