package sig

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"math/big"

	"driftwood.example/driftwood/internal/atproto/sig/lanes"
)

// ErrInvalid means that a signature is malformed, is not low-S, or was not made
// with the key.
var ErrInvalid = errors.New("not a valid low-S signature of this key")

const signatureSize = 64

type curve struct {
	vector func() (*lanes.Curve, error)
	// prepare reports false for a point that is not on the curve. For a key that
	// is to be kept it may spend more time, to make each later check faster.
	prepare   func(point *[33]byte, keep bool) (publicKey, bool)
	halfOrder []byte
}

var curves = map[byte]curve{
	tagK256: {lanes.K256, prepareK256, half("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141")},
	tagP256: {lanes.P256, prepareP256, half("ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551")},
}

func half(hex string) []byte {
	order, _ := new(big.Int).SetString(hex, 16)
	return order.Rsh(order, 1).Bytes()
}

// Backend says what checks signatures on this processor. Its first call runs the vector code's self-test.
func Backend() string {
	for _, c := range curves {
		if _, err := c.vector(); err != nil {
			return fmt.Sprintf("%s, since %s", scalarBackend, err)
		}
	}
	return "AVX-512 IFMA, and special cases by " + scalarBackend
}

// Verifier checks signatures, in vector lanes if the processor has them. It is safe for concurrent use.
type Verifier struct {
	vector map[byte]*lanes.Curve
	tables *tableCache
	scalar *scalarVerifier
}

// NewVerifier returns a Verifier.
func NewVerifier() *Verifier {
	v := &Verifier{vector: map[byte]*lanes.Curve{}, tables: &tableCache{seed: maphash.MakeSeed()}, scalar: newScalarVerifier()}
	for tag, c := range curves {
		if vector, err := c.vector(); err == nil {
			v.vector[tag] = vector
		}
	}
	return v
}

// Check is a 64-byte signature of a SHA-256 digest.
type Check struct {
	Key       Key
	Digest    [32]byte
	Signature []byte
	Valid     bool

	hash uint64 // of the key
	// For the scalar path.
	public publicKey
	uses   uint64 // with this one; 0 if the key is cached
}

func (c *Check) wellFormed() bool {
	curve, known := curves[c.Key[0]]
	return known && len(c.Signature) == signatureSize && bytes.Compare(c.Signature[signatureSize/2:], curve.halfOrder) <= 0
}

// Verify checks one signature.
func (v *Verifier) Verify(key Key, digest [32]byte, signature []byte) error {
	checks := []Check{{Key: key, Digest: digest, Signature: signature}}
	v.VerifyAll(checks)
	if !checks[0].Valid {
		return ErrInvalid
	}
	return nil
}

// VerifyAll sets each check's Valid. It is fastest for a multiple of lanes.Width.
func (v *Verifier) VerifyAll(checks []Check) {
	open := make([]*Check, 0, len(checks))
	for i := range checks {
		checks[i].Valid = false
		if checks[i].wellFormed() {
			open = append(open, &checks[i])
		}
	}
	for tag, vector := range v.vector {
		open = v.decide(vector, tag, open)
	}
	v.scalar.verifyAll(open)
}

// decide judges the checks on one curve, and returns all those that are still open.
func (v *Verifier) decide(vector *lanes.Curve, tag byte, checks []*Check) (open []*Check) {
	count := 0
	for _, c := range checks {
		if c.Key[0] == tag {
			v.tables.expect(c)
			count++
		}
	}
	group := make([]lanes.Check, 0, count)
	for _, c := range checks {
		if c.Key[0] == tag {
			table, keep := v.tables.find(c)
			group = append(group, lanes.Check{Key: (*[33]byte)(c.Key[1:]), Digest: &c.Digest, Signature: (*[signatureSize]byte)(c.Signature), Table: table, Keep: keep})
		}
	}
	vector.Verify(group)
	open = checks[:0]
	for _, c := range checks {
		verdict := lanes.Undecided
		if c.Key[0] == tag {
			if verdict = group[0].Verdict; verdict == lanes.Valid {
				v.tables.note(c, group[0].Table)
			}
			group = group[1:]
		}
		c.Valid = verdict == lanes.Valid
		if verdict == lanes.Undecided {
			open = append(open, c)
		}
	}
	return open
}
