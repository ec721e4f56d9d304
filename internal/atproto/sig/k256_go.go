//go:build !libsecp256k1

package sig

import "driftwood.example/driftwood/internal/atproto/sig/k256"

const scalarBackend = "Go"

// keepAfter is the use of a key from which a larger table pays.
const keepAfter = 2

func prepareK256(point *[33]byte, keep bool) (publicKey, bool) {
	if keep {
		return k256.Parse(point, k256.Often)
	}
	return k256.Parse(point, k256.Once)
}
